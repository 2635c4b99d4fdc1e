package io.gridfold.region;

/** How much of an extent a region holds. {@link #SOME} is also the answer when it is not sure. */
public enum Overlap {
  NONE,
  SOME,
  ALL
}
