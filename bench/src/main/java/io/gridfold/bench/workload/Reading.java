package io.gridfold.bench.workload;

/**
 * One report of one car.
 *
 * @param sensor differs between any two cars, and between the ids of a car that rotates them
 * @param valueE6 in millionths
 */
public record Reading(long sensor, long timeMillis, int latE7, int lonE7, int valueE6) {}
