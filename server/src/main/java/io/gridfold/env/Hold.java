package io.gridfold.env;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Keeps some files readable, though they may be deleted, until it is closed. Close it once. */
public interface Hold extends AutoCloseable {
  Hold NONE = () -> {};

  @Override
  void close();

  /** Takes all of some holds, or none if one of them throws. */
  static Hold ofAll(List<Supplier<Hold>> holds) {
    var taken = new ArrayList<Hold>(holds.size());
    Hold all = () -> taken.forEach(Hold::close);
    try {
      holds.forEach(hold -> taken.add(hold.get()));
    } catch (RuntimeException tooLate) {
      all.close();
      throw tooLate;
    }
    return all;
  }
}
