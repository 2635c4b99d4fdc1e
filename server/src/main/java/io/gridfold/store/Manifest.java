package io.gridfold.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Stored;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold a tile's readings at a cut. Stored as {@link Stored} bytes and a CRC32C.
 *
 * @param origin null in a manifest from before 0.5.0
 */
record Manifest(
    @JsonProperty("cut") long cut,
    @JsonProperty("segments") List<Entry> segments,
    @JsonProperty("origin") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Origin origin) {
  Manifest(long cut, List<Entry> segments) {
    this(cut, segments, null);
  }

  /** What a file holds, which its name ends with. */
  enum Kind {
    @JsonProperty("segment")
    SEGMENT,
    @JsonProperty("slab")
    SLAB,
    @JsonProperty("head")
    HEAD;

    private final String ending = "." + name().toLowerCase(Locale.ROOT);

    String fileName(long number) {
      return number + ending;
    }

    /** Null unless a manifest could name such a file. */
    static @Nullable Kind ofFile(String name) {
      return Stream.of(values())
          .filter(kind -> name.endsWith(kind.ending) && name.matches("\\d{1,18}\\.\\w+"))
          .findAny()
          .orElse(null);
    }
  }

  /**
   * A file.
   *
   * @param outline see {@link io.gridfold.cell.Run#outline}; null in a manifest from before 0.4.0
   * @param kind absent in a manifest from before 0.5.0, which names only segments
   * @param byPlace whether a {@link Regrouping} wrote it, so that it is merged no more
   * @param lastCut no row in it was first stored after this cut
   * @param cuts a slab file's; see {@link io.gridfold.hot.CutsByTime}
   */
  record Entry(
      @JsonProperty("number") long number,
      @JsonProperty("bytes") long bytes,
      @JsonProperty("crc32c") int crc32c,
      @JsonProperty("outline") @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] outline,
      @JsonProperty("byPlace") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byPlace,
      @JsonProperty("lastCut") long lastCut,
      @JsonProperty("cuts") @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] cuts,
      @JsonProperty("kind") Kind kind) {
    Entry {
      kind = Objects.requireNonNullElse(kind, Kind.SEGMENT);
    }

    Entry with(long newNumber, long @Nullable [] newOutline) {
      return new Entry(newNumber, bytes, crc32c, newOutline, byPlace, lastCut, cuts, kind);
    }

    /** An entry from before 0.5.0 has no last cut, and takes its manifest's. */
    private Entry storedBy(long cut) {
      return lastCut != 0
          ? this
          : new Entry(number, bytes, crc32c, outline, byPlace, cut, cuts, kind);
    }

    /** Whether one is a copy of the other, as far as checksums can tell. */
    boolean hasBytesOf(Entry other) {
      return bytes == other.bytes && crc32c == other.crc32c;
    }

    /**
     * A slab file's checksum says little, since its pages end with theirs. Its outline has a hash.
     */
    boolean isTwinOf(Entry other) {
      return hasBytesOf(other) && kind == other.kind && Arrays.equals(outline, other.outline);
    }

    String name() {
      return kind.fileName(number);
    }
  }

  byte[] encode() {
    byte[] body = Stored.encode(this);
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .put(body)
        .putInt(Checksums.crc32c(body))
        .array();
  }

  static Manifest decode(String path, byte[] bytes) {
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    if (body.length == 0 || ByteBuffer.wrap(bytes).getInt(body.length) != Checksums.crc32c(body)) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    Manifest stored = Stored.decode(body, Manifest.class);
    return new Manifest(
        stored.cut,
        stored.segments.stream().map(file -> file.storedBy(stored.cut)).toList(),
        stored.origin);
  }
}
