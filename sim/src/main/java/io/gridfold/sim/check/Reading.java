package io.gridfold.sim.check;

/** One reading. Two with equal fields are the same one. */
public record Reading(String sensor, long timeMillis, int latE7, int lonE7, long valueE6) {}
