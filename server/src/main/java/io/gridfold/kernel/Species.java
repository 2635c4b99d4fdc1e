package io.gridfold.kernel;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The shapes of the vectors that the vector forms use. None of their methods takes or returns a
 * vector: the compiler does not always inline one, and then puts each vector on the heap.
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
