package io.gridfold.cli.data;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The forms in which {@code export} writes. */
enum ExportFormat {
  CSV,
  JSON,
  NDJSON,
  PARQUET,
  TABLE;

  private static final Map<String, ExportFormat> BY_SUFFIX =
      Map.of("csv", CSV, "json", JSON, "ndjson", NDJSON, "jsonl", NDJSON, "parquet", PARQUET);

  /** The format that the file's name and the option agree on. */
  static ExportFormat choose(Path file, @Nullable ExportFormat asked) {
    FileType type = FileType.of(file);
    ExportFormat named = BY_SUFFIX.get(type.suffix());
    if (named != null && asked != null && named != asked) {
      throw new IllegalArgumentException(
          "the name %s says %s, but --format says %s. Change one of them"
              .formatted(file, named.option(), asked.option()));
    }
    if (type.gzip() && (named == PARQUET || asked == PARQUET)) {
      throw new IllegalArgumentException("Parquet is compressed already. Leave .gz out of " + file);
    }
    if (named != null) {
      return named;
    }
    boolean saysNothing = type.suffix().isEmpty() || type.suffix().equals("txt");
    if (type.isWellKnown() || (asked == null && !saysNothing)) {
      throw new IllegalArgumentException(
          "export writes no .%s files. End the name in .csv, .json, .ndjson or .parquet%s"
              .formatted(type.suffix(), type.isWellKnown() ? "" : ", or give --format"));
    }
    return asked == null ? CSV : asked;
  }

  /** Whether a part of it might be imported as whole, unless its end is marked as broken. */
  boolean needsBreakMark() {
    return this != TABLE && this != PARQUET;
  }

  private String option() {
    return name().toLowerCase(Locale.ROOT);
  }
}
