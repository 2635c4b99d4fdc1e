/**
 * What was asked. The box includes its edges.
 *
 * @param car the only one that counts, or -1. The box is then not sent, and only says where it is
 * @param windows pairs of a start and an end
 */
record Question(
    int dataset,
    Kind kind,
    int west,
    int south,
    int east,
    int north,
    int minValue,
    int car,
    long[] windows)
    implements Log.Entry {

  enum Kind {
    /** The main job. Its figures are each window's count, sum, minimum and maximum. */
    USUAL,
    FLOOD,
    /** Totals of a large place or of everywhere, which show a loss wherever it is. */
    WIDE,
    /** The totals, and then the number of sensors and two percentiles. */
    SENSORS,
    /** The number of rows, and the sum of their hashes. */
    EXPORT
  }

  boolean needsRows() {
    return kind == Kind.SENSORS || kind == Kind.EXPORT || car >= 0;
  }

  Question with(long[] answered) {
    return new Question(dataset, kind, west, south, east, north, minValue, car, answered);
  }

  /** The request, but for its times. */
  String path() {
    StringBuilder path = new StringBuilder("/v1/datasets/").append(Feed.DATASETS[dataset]);
    path.append(kind == Kind.EXPORT ? "/readings?" : "/aggregate?");
    if (car >= 0) {
      path.append("sensor=").append(Feed.name(car));
    } else {
      Feed.degrees(west, path.append("bbox="));
      Feed.degrees(south, path.append(','));
      Feed.degrees(east, path.append(','));
      Feed.degrees(north, path.append(','));
    }
    if (minValue > 0) {
      path.append("&min_value=").append(minValue / 10).append('.').append(minValue % 10);
    }
    return path.append(kind == Kind.SENSORS ? "&with=sensors&percentiles=50,99" : "").toString();
  }
}
