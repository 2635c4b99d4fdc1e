package io.gridfold.http.write;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and answers the writes of the clients of InfluxDB 1 and 2. */
public final class InfluxWrites {
  private static final List<String> READ =
      List.of(
          "precision",
          "sensor",
          "lat",
          "lon",
          "value",
          "exponents",
          "hemispheres",
          "constant",
          InputOptions.ANY_TAG,
          "unknown");

  /** Clients send these unasked, and they mean nothing here. */
  private static final List<String> IGNORED =
      List.of("org", "orgID", "rp", "consistency", "u", "p");

  public static final List<String> V1_PARAMETERS = parameters("db");
  public static final List<String> V2_PARAMETERS = parameters("bucket");

  /** Any other name after a slash may be that of another quantity. */
  private static final Pattern DEFAULT_POLICY = Pattern.compile("/(autogen)?$");

  private InfluxWrites() {}

  private static List<String> parameters(String dataset) {
    return Stream.of(List.of(dataset), IGNORED, READ).flatMap(List::stream).toList();
  }

  /** A bucket may be a database and its retention policy, as in {@code speed/autogen}. */
  public static String dataset(Parameters parameters, String datasetParameter) {
    String name = parameters.require(datasetParameter);
    return DEFAULT_POLICY.matcher(name).replaceFirst("");
  }

  /** The Content-Type is not looked at, since the clients send several. */
  public static WriteRequest request(
      Exchange exchange, Service service, Parameters parameters, String datasetParameter) {
    String dataset =
        new Parameters(dataset(parameters, datasetParameter), parameters.values()).dataset();
    var options = new HashMap<>(parameters.values());
    options.keySet().removeIf(name -> !READ.contains(InputOptions.listedAs(name)));
    options.remove("precision", "");
    return new WriteRequest(
        dataset,
        InputFormat.LINE,
        InputOptions.ofRequest(options, KnownTags.of(exchange, service, dataset).use())
            .forDataset(dataset),
        InfluxWrites::reply);
  }

  private static void reply(Exchange exchange, Parsed parsed, Service.Written written) {
    exchange.replyHeaders.set("Gridfold-Cut", written.cut());
    if (written.earliestCut() < written.cut()) {
      exchange.replyHeaders.set("Gridfold-Earliest-Cut", written.earliestCut());
    }
    if (written.expired() > 0) {
      // Clients know a partial write by these first words, and do not send it again.
      throw new HttpError(
          HttpError.Code.EXPIRED,
          "partial write: points beyond retention policy dropped="
              + written.expired()
              + "; the other "
              + (parsed.rows().size() - written.expired())
              + " are stored");
    }
    exchange.replyNoContent();
  }
}
