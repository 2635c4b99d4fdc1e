package io.gridfold.kernel;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The shapes of the vectors that the vector forms use. These keep three rules, since the compiler
 * may otherwise put vectors on the heap (journal/vectors-on-the-heap.md). Species and operators are
 * constants. No method takes or returns a vector, and no field holds one. Within a loop, no branch
 * but a loop's own test passes over a use of a vector.
 */
final class Species {
  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.vectorByteSize() > Kernels.VECTOR_BYTES
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;
  static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
  static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);

  /** Each lane's number. Nobody changes it. */
  static final long[] LONG_LANES = {0, 1, 2, 3, 4, 5, 6, 7};

  private Species() {}
}
