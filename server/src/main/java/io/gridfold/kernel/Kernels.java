package io.gridfold.kernel;

/**
 * Chooses the kernels' form: vector where the JVM has the Vector API's module, and else scalar.
 * Vector code is up to four times as quick once C2 has compiled it, and hundreds of times slower
 * until then. Ask here at each use. Any thread may call a kernel.
 */
public final class Kernels {
  /** No vector is longer, so a kernel reads or writes at most this far past what it is given. */
  public static final int VECTOR_BYTES = 64;

  private static final boolean VECTORS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  private static final PlaneKernels PLANES =
      VECTORS ? new VectorPlaneKernels() : new ScalarPlaneKernels();
  private static final RowKernels ROWS = VECTORS ? new VectorRowKernels() : new ScalarRowKernels();
  private static final RegionKernels REGIONS =
      VECTORS ? new VectorRegionKernels() : new ScalarRegionKernels();
  private static final PackedKernels PACKED =
      VECTORS ? new VectorPackedKernels() : new ScalarPackedKernels();

  private Kernels() {}

  public static PackedKernels packed() {
    return PACKED;
  }

  public static PlaneKernels planes() {
    return PLANES;
  }

  public static RowKernels rows() {
    return ROWS;
  }

  public static RegionKernels regions() {
    return REGIONS;
  }
}
