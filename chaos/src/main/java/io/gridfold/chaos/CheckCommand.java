package io.gridfold.chaos;

import io.gridfold.chaos.check.Availability;
import io.gridfold.chaos.check.Checker;
import io.gridfold.chaos.check.Coverage;
import io.gridfold.chaos.check.Verdict;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code gridfold chaos check}. */
@Command(name = "check", description = "Check the record of an earlier run against the promises.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "A record.jsonl.gz.")
  Path file;

  @Override
  public Integer call() throws IOException {
    return check(file, spec.commandLine().getOut());
  }

  static int check(Path record, PrintWriter out) throws IOException {
    List<Event> events = History.read(record);
    Availability.print(events, out);
    Coverage.print(events, out);
    out.flush();
    Verdict verdict = Checker.check(events);
    verdict.print(out);
    out.flush();
    return verdict.broken().isEmpty() ? 0 : 1;
  }
}
