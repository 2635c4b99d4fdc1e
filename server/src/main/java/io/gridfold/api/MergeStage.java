package io.gridfold.api;

/** The two stages of merging. */
public enum MergeStage {
  SLICE,
  FOLD
}
