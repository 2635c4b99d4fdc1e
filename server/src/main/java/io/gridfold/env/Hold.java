package io.gridfold.env;

/** Keeps some files readable, though they may be deleted, until it is closed. Close it once. */
public interface Hold extends AutoCloseable {
  Hold NONE = () -> {};

  @Override
  void close();
}
