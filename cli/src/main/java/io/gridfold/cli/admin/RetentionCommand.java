package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.data.Confirmation;
import io.gridfold.cli.data.Retention;
import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Sets how long a dataset keeps its readings. */
@Command(name = "retention", description = "Set how long a dataset keeps its readings.")
public final class RetentionCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private Confirmation confirmation = new Confirmation();

  @Parameters(index = "0", paramLabel = "DATASET", description = "Its name.")
  private String dataset = "";

  @Parameters(
      index = "1",
      paramLabel = "AGE",
      description =
          "Older readings are dropped for good: 30d, 12h, 10m (minutes), or 'forever' to drop none.")
  private String age = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    var retention = Retention.parse(age);
    Gridfold client = cluster.connect();
    var change = retention.prepareFor(client, dataset);
    // No reading is from before 1970, and no query may end there.
    if (!retention.isForever() && retention.millis() < System.currentTimeMillis()) {
      var atRisk = ReadingsAtRisk.of(client, Query.of(dataset).with("to", "now-" + age));
      // A longer retention drops readings too, if the horizon lags.
      if (!atRisk.isNone()) {
        confirmation.require(
            "This drops %s of %s for good: all that are older than %s."
                .formatted(atRisk.inWords(), dataset, retention));
      }
    }
    long cut = change.get().path("cut").asLong();
    System.out.printf("From cut %d, %s keeps readings for %s.%n", cut, dataset, retention);
    return 0;
  }
}
