package io.gridfold.chaos;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Operator;
import io.gridfold.chaos.load.Targets;
import io.gridfold.chaos.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;

/** Where the nodes and their faults come from. */
sealed interface Run permits LocalRun, RemoteRun {
  /** The options that both kinds of run take. */
  record Setting(
      Path launcher,
      Path dir,
      int port,
      String memory,
      Workload.Rates rates,
      Duration duration,
      PrintWriter out) {}

  /** The most that a node's clock may differ from this one. */
  long skewMs();

  boolean usesTls();

  Api connect(Setting setting, History history) throws IOException, GeneralSecurityException;

  /** Adds the nodes to {@code targets}, runs the load through the faults, and reads it back. */
  void play(Setting setting, Operator operator, Targets targets, Workload workload)
      throws IOException;
}
