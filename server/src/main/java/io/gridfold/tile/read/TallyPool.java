package io.gridfold.tile.read;

import io.gridfold.breakdown.SearchRoom;

/**
 * The memory that a node's running searches share for their tallies. Each is assured of a core's
 * part, and takes more while that is free. One that has taken more gives up at its next step if the
 * others need theirs. Any thread may use it.
 */
final class TallyPool {
  /** Other reads hold the room that a search needs. */
  static final class Crowded extends RuntimeException {
    private Crowded() {
      super(null, null, false, false);
    }
  }

  /** What the searches of one read hold together. Its pool's lock guards it. */
  static final class Borrower {
    private long words;
  }

  private final long mostWords;
  private final long assuredWords;
  private long usedWords;

  TallyPool(long mostWords, int cores) {
    this.mostWords = mostWords;
    assuredWords = mostWords / cores;
  }

  /** One search's part. */
  final class Loan implements SearchRoom, AutoCloseable {
    private final Borrower read;
    private long held;

    Loan(Borrower read) {
      this.read = read;
    }

    @Override
    public long assuredWords() {
      return assuredWords;
    }

    @Override
    public boolean growTo(long words) {
      if (words == held && words <= assuredWords) {
        return true;
      }
      synchronized (TallyPool.this) {
        usedWords += words - held;
        read.words += words - held;
        held = words;
        if (words <= assuredWords || usedWords <= mostWords) {
          return true;
        }
        if (read.words <= mostWords) {
          throw new Crowded();
        }
        return false;
      }
    }

    @Override
    public void close() {
      var _ = growTo(0);
    }
  }
}
