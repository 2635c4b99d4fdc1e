package io.gridfold.kernel;

/**
 * Chooses the kernels' form: vector where the JVM has the Vector API's module, and else scalar.
 * Vector code is up to four times as quick once C2 has compiled it, and hundreds of times slower
 * until then. So a node begins with a {@link VectorTrial}, and callers ask here at each use. Any
 * thread may call a kernel.
 */
public final class Kernels {
  /** No vector is longer, so a kernel reads or writes at most this far past what it is given. */
  public static final int VECTOR_BYTES = 64;

  static final boolean VECTORS = ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  // The forms have no state, so a thread may go on with the earlier one for a while.
  static PlaneKernels planes = VECTORS ? new VectorPlaneKernels() : new ScalarPlaneKernels();
  static RowKernels rows = VECTORS ? new VectorRowKernels() : new ScalarRowKernels();
  static RegionKernels regions = VECTORS ? new VectorRegionKernels() : new ScalarRegionKernels();
  static PackedKernels packed = VECTORS ? new VectorPackedKernels() : new ScalarPackedKernels();

  private Kernels() {}

  public static PackedKernels packed() {
    return packed;
  }

  public static PlaneKernels planes() {
    return planes;
  }

  public static RowKernels rows() {
    return rows;
  }

  public static RegionKernels regions() {
    return regions;
  }
}
