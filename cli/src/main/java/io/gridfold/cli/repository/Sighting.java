package io.gridfold.cli.repository;

/**
 * A dataset as a backup or a restore has seen it. It is the only way that a repository refers to
 * one, since a name passes to later datasets, and an id to those of other histories.
 *
 * @param lastFall the number of the last fall of its horizon by then
 */
public record Sighting(String cluster, Moment at, int id, int lastFall) {
  /** Within one history, that makes them the same dataset. */
  boolean hasIdOf(Sighting other) {
    return cluster.equals(other.cluster) && id == other.id;
  }
}
