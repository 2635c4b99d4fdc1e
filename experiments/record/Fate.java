/** What the record says of a batch: it counts from some cut in {@code earliest..latest} on. */
final class Fate {
  static final long NEVER = Long.MAX_VALUE;

  final Feed.Batch batch;
  long earliest = NEVER;
  long latest = NEVER;

  Fate(Feed.Batch batch) {
    this.batch = batch;
  }
}
