package io.gridfold.http.write;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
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
          "early_times",
          "hemispheres",
          "constant",
          "missing",
          InputOptions.ANY_TAG,
          "unknown",
          "on_error");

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
    List<String> datasets = WriteRequest.datasetsIn(dataset(parameters, datasetParameter));
    var options = new HashMap<>(parameters.inputOptions());
    options.keySet().removeIf(name -> !READ.contains(InputOptions.listedAs(name)));
    options.remove("precision", "");
    // These clients never mend a refused batch, so one bad line must not cost the others.
    options.putIfAbsent("on_error", "skip");
    return new WriteRequest(
        InputFormat.LINE,
        KnownOptions.of(options, KnownTags.ofWrite(exchange, service, datasets, true)),
        InfluxWrites::reply);
  }

  private static void reply(Exchange exchange, Parsed parsed, List<Service.Written> shares) {
    var written =
        new Service.Written(
            shares.stream().mapToLong(Service.Written::cut).max().orElseThrow(),
            shares.stream().mapToLong(Service.Written::earliestCut).min().orElseThrow(),
            shares.stream().mapToInt(Service.Written::expired).sum());
    int erased = shares.stream().mapToInt(Service.Written::erased).sum();
    long stored = parsed.readings() - written.expired() - erased;
    if (parsed.rejected() > 0 && parsed.readings() == 0) {
      throw firstFault(parsed);
    }
    exchange.replyHeaders.set("Gridfold-Cut", written.cut());
    if (written.earliestCut() < written.cut()) {
      exchange.replyHeaders.set("Gridfold-Earliest-Cut", written.earliestCut());
    }
    // Clients know a partial write by its first words, and do not send it again.
    if (parsed.rejected() > 0) {
      throw new HttpError(
          HttpError.Code.PARTIAL_WRITE,
          "partial write: unable to parse some lines, dropped="
              + parsed.rejected()
              + (written.expired() > 0
                  ? ", points beyond retention policy dropped=" + written.expired()
                  : "")
              + "; the other "
              + stored
              + " are stored; "
              + firstFault(parsed).getMessage());
    }
    if (written.expired() > 0) {
      throw new HttpError(
          HttpError.Code.EXPIRED,
          "partial write: points beyond retention policy dropped="
              + written.expired()
              + "; the other "
              + stored
              + " are stored");
    }
    exchange.replyNoContent();
  }

  private static BadInputException firstFault(Parsed parsed) {
    Parsed.BadRow first = parsed.errors().getFirst();
    return InputFormat.LINE.fault(first.line(), first.message());
  }
}
