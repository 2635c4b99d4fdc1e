package io.gridfold.cli.repository;

/**
 * A dataset as a backup has seen it. It is the only way that a repository refers to one, since a
 * name passes to later datasets, and an id to those of other histories.
 *
 * @param lastFall the number of the last fall of its horizon by then
 */
public record Sighting(String cluster, Moment at, int id, int lastFall, long horizonMillis) {}
