package io.gridfold.chaos.load;

import static java.util.stream.Collectors.joining;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Piece;
import io.gridfold.chaos.history.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks for frames of heat maps, and records an answer for each piece. Any thread may call it. */
record HeatMaps(Api api, History history, Fleet fleet) {
  /** The record's clock and a node's may round differently. */
  private static final long SLACK_MS = 10;

  /**
   * What one map shows.
   *
   * @param windowMs 0 for all time
   */
  record View(String dataset, List<Piece> pieces, long windowMs, @Nullable Narrowing values) {}

  /** The piece around a reading, and any that begins nearby. */
  View draw(String dataset, boolean awkward, long windowMs, SplittableRandom random) {
    int level = awkward ? random.nextInt(21, 25) : random.nextInt(9, 21);
    Row car = fleet.traffic(0, 150_000, random);
    int lonE7 = awkward ? Fleet.roundE7(180, random) : car.lonE7();
    int latE7 = awkward ? Fleet.roundE7(90, random) : car.latE7();
    int eastE7 = (int) Math.min(lonE7 + (96L << level), Box.WORLD.eastE7());
    int northE7 = (int) Math.min(latE7 + (64L << level), Box.WORLD.northE7());
    return new View(
        dataset,
        Stream.of(Piece.around(level, eastE7, northE7), Piece.around(level, lonE7, latE7))
            .distinct()
            .toList(),
        windowMs,
        random.nextInt(4) == 0 ? Narrowings.values(null, awkward, true, random) : null);
  }

  void ask(Target node, View view, boolean packed) {
    String path =
        "/v1/datasets/%s/pieces?level=%d&pieces=%s&format=%s"
                .formatted(
                    view.dataset,
                    view.pieces.getFirst().level(),
                    view.pieces.stream()
                        .map(piece -> piece.x() + "_" + piece.y())
                        .collect(joining(",")),
                    packed ? "packed" : "json")
            + (view.windowMs == 0 ? "" : "&window=" + view.windowMs + "ms")
            + (view.values instanceof Narrowing values ? "&" + Readers.values(values) : "");
    long sentMs = history.nowMs();
    List<Frame> frames = new ArrayList<>();
    Call call =
        api.send(
            node,
            api.request(node, path),
            (_, body) -> {
              byte[] bytes = body.readAllBytes();
              Frame frame =
                  packed ? Frame.ofPacked(bytes, view.pieces) : Frame.ofJson(bytes, view.pieces);
              Replies.require(
                  hasRightTimes(frame, view.windowMs, sentMs),
                  frame.fromMs() + " to " + frame.toMs());
              frames.add(frame);
              return frame.cut();
            });
    if (!call.ok()) {
      Query query = Query.of(view.dataset, view.pieces.getFirst(), 0, Query.OPEN, view.values);
      history.add(new Event.Read(call, query, List.of(), List.of()));
      return;
    }
    Frame frame = frames.getFirst();
    for (int at = 0; at < view.pieces.size(); at++) {
      Query query =
          Query.of(view.dataset, view.pieces.get(at), frame.fromMs(), frame.toMs(), view.values);
      history.add(
          new Event.Read(
              call, query, Piece.parts(query, frame.cut(), frame.pieces().get(at)), List.of()));
    }
  }

  /** A trailing window is a tenth longer than was asked, and the present is in that tenth. */
  private boolean hasRightTimes(Frame frame, long windowMs, long sentMs) {
    if (windowMs == 0) {
      return frame.fromMs() == 0 && frame.toMs() == Query.OPEN;
    }
    long slackMs = history.start().skewMs() + SLACK_MS;
    return frame.toMs() - frame.fromMs() == windowMs + windowMs / 10
        && frame.toMs() > sentMs - slackMs
        && frame.fromMs() + windowMs <= history.nowMs() + slackMs;
  }
}
