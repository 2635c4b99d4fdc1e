package io.gridfold.walk;

/** A chunk's values are {@code baseE6 + stepE6 * number}, for numbers of so many bits. */
public record ValueScale(long baseE6, long stepE6, int bits) {}
