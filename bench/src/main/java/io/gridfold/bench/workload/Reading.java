package io.gridfold.bench.workload;

/**
 * One report of one car.
 *
 * @param sensor differs between any two cars, and between the ids of a car that rotates them
 * @param valueE6 in millionths
 * @param heading whole degrees from north, or 0 in a world with no tags
 */
public record Reading(
    long sensor, long timeMillis, int latE7, int lonE7, int valueE6, int heading) {
  /** What declares its tags. */
  public static final String TAGS = "{\"heading\": \"angle\", \"class\": [\"car\", \"truck\"]}";

  /** One car in eight is. */
  public boolean isTruck() {
    return (sensor & 7) == 0;
  }
}
