package io.gridfold.hot;

/** Some whole cache lines of a {@link BlockPool}. */
record Block(long address, long bytes) {
  long end() {
    return address + bytes;
  }
}
