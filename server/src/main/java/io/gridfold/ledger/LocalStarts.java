package io.gridfold.ledger;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link Voucher} that has one registration of a name, and the last processes that
 * have started under it on this machine, the newest first.
 */
record LocalStarts(long incarnation, List<Long> processes) {
  /** Null if the part is empty. */
  static @Nullable LocalStarts read(Voucher voucher) {
    long[] left = voucher.read(Part.REGISTRATION);
    return left.length == 0
        ? null
        : new LocalStarts(left[0], Arrays.stream(left).skip(1).boxed().toList());
  }

  /** Whether a registration is later than this one, and of none of these processes. */
  boolean lacks(long laterIncarnation, long process) {
    return laterIncarnation > incarnation && !processes.contains(process);
  }

  /** Writes these with one more process. */
  void writeWith(long process, Voucher voucher) {
    voucher.write(
        Part.REGISTRATION,
        LongStream.concat(
                LongStream.of(incarnation, process), processes.stream().mapToLong(Long::longValue))
            .limit(Voucher.MAX_NUMBERS)
            .toArray());
  }
}
