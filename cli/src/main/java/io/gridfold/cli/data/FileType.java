package io.gridfold.cli.data;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a file's name says that it holds.
 *
 * @param suffix in lower case, without a final .gz; empty if there is none, or it is a date or such
 */
record FileType(String suffix, boolean gzip) {
  private static final Pattern SUFFIX = Pattern.compile("\\.([a-z][a-z0-9]*|7z)$");
  private static final Set<String> WELL_KNOWN =
      Set.of(
          ("csv tsv json ndjson jsonl geojson xml html gpx kml kmz shp gpkg parquet pq orc avro arrow"
                  + " feather xls xlsx ods sql sqlite db pdf zip tar tgz 7z zst bz2 xz lz4")
              .split(" "));

  static FileType of(Path file) {
    String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    boolean gzip = name.endsWith(".gz");
    var suffix = SUFFIX.matcher(gzip ? name.substring(0, name.length() - ".gz".length()) : name);
    return new FileType(suffix.find() ? suffix.group(1) : "", gzip);
  }

  /** Whether other programs would take the file for a format of theirs. */
  boolean isWellKnown() {
    return WELL_KNOWN.contains(suffix);
  }
}
