package io.gridfold.store;

import io.gridfold.cell.Run;

/** A sealed run: one whose bytes are a mapped file. */
record Segment(Manifest.Entry file, Run run) {}
