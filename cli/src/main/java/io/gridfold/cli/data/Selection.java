package io.gridfold.cli.data;

import io.gridfold.client.Query;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose readings, as a picocli mixin. The node checks them. */
@SuppressWarnings("NullAway.Init") // picocli fills the fields
final class Selection {
  @Option(names = "--dataset", required = true, paramLabel = "NAME", description = "What to read.")
  private String dataset;

  @Option(
      names = "--bbox",
      paramLabel = "W,S,E,N",
      description = "West, south, east and north, in degrees. Default: everywhere.")
  private @Nullable String bbox;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "RFC 3339, epoch milliseconds, or such as now-10m. Default: 1970.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Not included. Default: no bound.")
  private @Nullable String to;

  Query query() {
    return with(with(with(Query.of(dataset), "bbox", bbox), "from", from), "to", to);
  }

  static Query with(Query query, String name, @Nullable String value) {
    return value == null ? query : query.with(name, value);
  }
}
