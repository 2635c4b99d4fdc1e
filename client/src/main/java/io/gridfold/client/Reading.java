package io.gridfold.client;

import java.time.Instant;

/** One reading, with its position in WGS 84 degrees. The cluster checks the fields' ranges. */
public record Reading(String sensor, Instant time, double lat, double lon, double value) {}
