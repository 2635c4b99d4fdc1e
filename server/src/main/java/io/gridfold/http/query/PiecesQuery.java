package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.Permit;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.QueryTimes;
import io.gridfold.http.text.TimeRange;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@code pieces} request: one frame of a heat map, in pieces that viewers share.
 *
 * @param panes see {@link Piece.Asked}
 */
public record PiecesQuery(
    String dataset,
    List<Piece> pieces,
    Selection values,
    TimeRange range,
    int panes,
    boolean packed) {
  public static final List<String> PARAMETERS =
      Scope.withValues(List.of("level", "pieces", "window", "from", "to", "tz", "format"));

  private static final int MOST_PIECES = 32;

  /** A trailing window moves on in so many steps of its length. */
  private static final int STEPS = 10;

  /** Levels take turns to move on, since many pieces are then searched again. */
  private static final int PHASES = 6;

  private static final Pattern NAME = Pattern.compile("([0-9]{1,8})_([0-9]{1,8})");
  private static final int PACKED_BYTES_A_CELL = 32;
  private static final int JSON_BYTES_A_CELL = 110;

  public static PiecesQuery parse(Exchange exchange, Service service, Parameters parameters) {
    String dataset = parameters.dataset();
    int level = (int) parameters.number("level", 0, Piece.TOP_LEVEL);
    List<Piece> pieces = pieces(level, parameters.require("pieces"));
    Selection values = Scope.values(parameters);
    boolean packed = parameters.oneOf("format", "json", "packed").equals("packed");
    if (!(parameters.get("window") instanceof String window)) {
      boolean moving = parameters.isRelativeToNow();
      TimeRange range = TimeRange.parse(parameters, exchange.nowMillis(parameters, service));
      return new PiecesQuery(dataset, pieces, values, range, moving ? 0 : 1, packed);
    }
    if (parameters.get("from") != null || parameters.get("to") != null) {
      throw HttpError.badRequest("give either window, or from and to");
    }
    long step =
        Math.ceilDiv(
            QueryTimes.span("window", window, QueryTimes.zone(parameters)).millis(), STEPS);
    long phase = step * (pieces.getFirst().level() % PHASES) / PHASES;
    long nowMillis = exchange.nowMillis(service);
    long until = nowMillis - Math.floorMod(nowMillis - phase, step) + step;
    long from = until - (STEPS + 1) * step;
    if (from < 0) {
      throw HttpError.badRequest("window reaches back before 1970; leave it out for all time");
    }
    return new PiecesQuery(dataset, pieces, values, new TimeRange(from, until), STEPS + 1, packed);
  }

  private static List<Piece> pieces(int level, String text) {
    String[] names = text.split(",", -1);
    if (names.length > MOST_PIECES) {
      throw HttpError.badRequest(
          "a frame may have "
              + MOST_PIECES
              + " pieces, but got "
              + names.length
              + "; use a higher level");
    }
    Piece last = Piece.around(level, Box.ALL.lonUntilE7() - 1, Box.ALL.latUntilE7() - 1);
    var pieces = new LinkedHashSet<Piece>();
    for (String name : names) {
      Matcher place = NAME.matcher(name);
      if (!place.matches()) {
        throw HttpError.badRequest(
            "pieces must be X_Y, with commas between them, but got " + quote(name));
      }
      var piece =
          new Piece(level, Integer.parseInt(place.group(1)), Integer.parseInt(place.group(2)));
      if (piece.x() > last.x() || piece.y() > last.y()) {
        throw HttpError.badRequest(
            "the piece %s is outside the world, whose last at level %s is %s_%s"
                .formatted(name, level, last.x(), last.y()));
      }
      if (!pieces.add(piece)) {
        throw HttpError.badRequest("the piece " + name + " is given more than once");
      }
    }
    return List.copyOf(pieces);
  }

  /** The places of the pieces, within the world. */
  List<Box> boxes() {
    return pieces.stream().map(Piece::box).toList();
  }

  int cells() {
    return pieces.size() * Piece.CELLS;
  }

  public void serve(Exchange exchange, Service service) {
    exchange.permit.claim(
        area -> boxes().stream().allMatch(area::holds),
        (long) pieces.size() * Permit.PARTS_A_REQUEST);
    exchange.lease.resize((long) cells() * PACKED_BYTES_A_CELL);
    long[] times = range.edges();
    List<Buckets> parts =
        pieces.stream()
            .map(piece -> piece.during(times[0], times[1], panes).selecting(values))
            .toList();
    exchange.await(
        service.aggregate(dataset, parts, exchange.client.tokenName(), exchange.waitedNanos()),
        answer -> {
          exchange.permit.searchedPieces(answer, cells());
          long cells = 0;
          long cellsToAddUp = 0;
          for (List<PieceCells> shares : answer.pieces()) {
            int filled = shares.stream().mapToInt(PieceCells::cells).sum();
            cells += filled;
            cellsToAddUp += shares.size() > 1 ? filled : 0;
          }
          if (packed) {
            exchange.compute(
                cellsToAddUp * Long.BYTES,
                () -> pack(answer),
                bytes ->
                    exchange.reply(
                        HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_OCTET_STREAM, bytes));
          } else {
            exchange.lease.grow(2 * cells * JSON_BYTES_A_CELL);
            AnswerBody.reply(
                exchange,
                AggregateFormat.JSON,
                answer.cut(),
                cells * JSON_BYTES_A_CELL,
                () -> print(answer));
          }
        });
  }

  private byte[] pack(Service.Answer answer) {
    long[] times = range.edges();
    return PieceCells.frame(
        new long[] {answer.cut(), times[0], times[1] == Box.FOREVER ? 0 : times[1] + 1},
        answer.pieces().stream().map(PieceCells::sum).toList());
  }

  private byte[] print(Service.Answer answer) {
    return Json.object(out -> {
      out.writeNumberProperty("cut", answer.cut());
      Figures.write(out, range);
      out.writeNumberProperty("level", pieces.getFirst().level());
      out.writeArrayPropertyStart("pieces");
      for (int i = 0; i < pieces.size(); i++) {
        Totals cells = PieceCells.scratch();
        answer.pieces().get(i).forEach(share -> share.addTo(cells));
        out.writeStartObject();
        out.writeNumberProperty("x", pieces.get(i).x()).writeNumberProperty("y", pieces.get(i).y());
        out.writeArrayPropertyStart("cells");
        for (int cell = 0; cell < Piece.CELLS; cell++) {
          if (cells.count(cell) > 0) {
            out.writeStartObject();
            out.writeNumberProperty("col", cell % Piece.SIDE);
            out.writeNumberProperty("row", cell / Piece.SIDE);
            Figures.write(out, cells, cell);
            out.writeEndObject();
          }
        }
        out.writeEndArray().writeEndObject();
      }
      out.writeEndArray();
      Figures.writeStats(out, answer);
    });
  }
}
