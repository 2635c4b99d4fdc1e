import java.util.ArrayList;
import java.util.List;

/** What some rows add to one window of an answer. */
final class Tally {
  long count;
  private long sum;
  private int min = Integer.MAX_VALUE;
  private int max = -1;
  private long hash;
  private final List<long[]> carsAndValues = new ArrayList<>(0);

  void add(int value) {
    add(1, value, value, value);
  }

  void add(long rows, long total, int least, int most) {
    count += rows;
    sum += total;
    min = Math.min(min, least);
    max = Math.max(max, most);
  }

  void addRow(int car, long time, int lat, int lon, int value, Question.Kind kind) {
    add(value);
    if (kind == Question.Kind.EXPORT) {
      hash += Feed.hash(car, time, lat, lon, value);
    } else if (kind == Question.Kind.SENSORS) {
      carsAndValues.add(new long[] {car, value});
    }
  }

  void add(Tally other) {
    add(other.count, other.sum, other.min, other.max);
    hash += other.hash;
    if (!other.carsAndValues.isEmpty()) {
      carsAndValues.addAll(other.carsAndValues);
    }
  }

  /** As {@link Question.Kind} lists them. */
  long[] figures(Question.Kind kind) {
    long least = count == 0 ? -1 : min;
    if (kind == Question.Kind.EXPORT) {
      return new long[] {count, hash};
    } else if (kind != Question.Kind.SENSORS) {
      return new long[] {count, sum, least, max};
    }
    long cars = carsAndValues.stream().mapToLong(row -> row[0]).distinct().count();
    long[] values = carsAndValues.stream().mapToLong(row -> row[1]).sorted().toArray();
    return new long[] {count, sum, least, max, cars, rank(values, 50), rank(values, 99)};
  }

  private static long rank(long[] values, long percent) {
    return values.length == 0 ? -1 : values[(int) Math.ceilDiv(percent * values.length, 100) - 1];
  }
}
