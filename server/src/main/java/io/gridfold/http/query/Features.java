package io.gridfold.http.query;

import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.reading.Where;
import io.gridfold.region.Region;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The GeoJSON body of a query. Immutable, and equal only to itself. */
final class Features {
  /** The most features times windows of one request. */
  static final int MOST_FIGURES = 100_000;

  /**
   * One feature, or a bare geometry.
   *
   * @param id its own as it was written, or else its index
   */
  record Feature(
      String id, boolean idIsText, boolean isBareGeometry, Region region, @Nullable String where) {
    void writeId(JsonGenerator out) {
      out.writeName("id");
      var _ = idIsText ? out.writeString(id) : out.writeNumber(id);
    }
  }

  /** The GeoJSON text, which nobody changes. */
  final byte[] text;

  /** In the body's order. */
  final List<Feature> all;

  final RegionGroups groups;

  /** The most bytes that the ids take in a reply that has each once. */
  final long idBytes;

  private Features(byte[] text, List<Feature> all, Map<String, Where> known, KnownTags tags) {
    this.text = text;
    this.all = all;
    List<Where> wheres =
        all.stream()
            .map(one ->
                one.where == null ? Where.ALL : known.computeIfAbsent(one.where, tags::where))
            .toList();
    groups =
        new RegionGroups(
            all.stream().map(Feature::region).toList(), known.isEmpty() ? List.of() : wheres);
    idBytes =
        all.stream().flatMapToInt(one -> one.id.chars()).mapToLong(Features::printedBytes).sum();
  }

  Features under(KnownTags tags) {
    return new Features(text, all, new HashMap<>(), tags);
  }

  private static int printedBytes(int character) {
    return character < ' '
        ? 6
        : character > '~' ? 3 : character == '"' || character == '\\' ? 2 : 1;
  }

  /** Reads the body of a query for so many windows. Its memory stays leased. */
  static void read(Exchange exchange, int windows, KnownTags tags, Consumer<Features> next) {
    QueryBody.read(
        exchange,
        HttpLimits.BODY_BYTES,
        text -> {
          var reader = new GeoJsonRegions(windows, tags, exchange.lease);
          return new Features(text, reader.read(text), reader.wheres, tags);
        },
        next);
  }
}
