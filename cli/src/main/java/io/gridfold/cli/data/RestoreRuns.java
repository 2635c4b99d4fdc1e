package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.cli.repository.Awaited;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The runs of one unfinished restore, as their marks show them. Cuts of two clusters cannot be
 * compared, so only this tells which of a source's and a dataset's erasures came first. Immutable.
 */
record RestoreRuns(List<Run> all) {
  /**
   * One run, and how far it could read each series or file.
   *
   * @param lifting the cut of the last lifting in its datasets before it, or 0
   */
  record Run(long lifting, List<Awaited> read) {
    long cut() {
      return read.stream().mapToLong(Awaited::cut).max().orElse(0);
    }
  }

  RestoreRuns plus(Run next) {
    return plus(new RestoreRuns(List.of(next)));
  }

  RestoreRuns plus(RestoreRuns others) {
    return new RestoreRuns(Stream.concat(all.stream(), others.all.stream()).toList());
  }

  /** Whether the dataset has lifted one of its erasures since the first. */
  boolean precede(Erasure own) {
    return precede(own.liftedCut());
  }

  boolean precede(long lifting) {
    return all.stream().anyMatch(one -> one.lifting < lifting);
  }

  RestoreRuns before(Erasure own) {
    return new RestoreRuns(all.stream().filter(one -> one.lifting < own.liftedCut()).toList());
  }

  /** The highest cut up to which one has read a series or file, or 0. */
  long reach(String id) {
    return reach(id, _ -> true);
  }

  long reach(String id, LongPredicate among) {
    return all.stream()
        .flatMap(one -> one.read.stream())
        .filter(one -> one.id().equals(id))
        .mapToLong(Awaited::cut)
        .filter(among)
        .max()
        .orElse(0);
  }
}
