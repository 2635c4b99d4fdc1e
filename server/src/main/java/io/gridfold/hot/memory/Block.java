package io.gridfold.hot.memory;

/** Some whole cache lines of a {@link BlockPool}. */
public record Block(long address, long bytes) {
  long end() {
    return address + bytes;
  }
}
