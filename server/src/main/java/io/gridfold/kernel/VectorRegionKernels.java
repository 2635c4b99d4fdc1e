package io.gridfold.kernel;

import static io.gridfold.kernel.ScalarRegionKernels.ONE;
import static io.gridfold.kernel.Species.FLOATS;
import static io.gridfold.kernel.Species.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** The vector form, which takes a row in each lane. */
final class VectorRegionKernels implements RegionKernels {

  @Override
  public void keepInRing(
      int[] lons,
      int[] lats,
      int strip,
      int middleLon,
      int middleLat,
      int[] ends,
      float[] terms,
      int edges,
      boolean odd,
      long[] mask,
      long[] doubtful) {
    long inside = 0;
    long close = 0;
    for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
      IntVector lon = IntVector.fromArray(INTS, lons, Long.SIZE * strip + lane);
      IntVector lat = IntVector.fromArray(INTS, lats, Long.SIZE * strip + lane);
      var x = (FloatVector) lon.sub(middleLon).convert(VectorOperators.I2F, 0);
      var y = (FloatVector) lat.sub(middleLat).convert(VectorOperators.I2F, 0);
      // The parity is kept in the sign bit, and magnitudes compare as their bits do.
      IntVector parity = IntVector.zero(INTS);
      IntVector closest = IntVector.broadcast(INTS, Integer.MAX_VALUE);
      for (int edge = 0; edge < edges; edge++) {
        IntVector side =
            x.mul(terms[3 * edge])
                .add(y.mul(terms[3 * edge + 1]))
                .add(terms[3 * edge + 2])
                .reinterpretAsInts();
        IntVector between =
            lat.sub(ends[2 * edge]).lanewise(VectorOperators.XOR, lat.sub(ends[2 * edge + 1]));
        parity = parity.lanewise(VectorOperators.XOR, between.and(side));
        closest = closest.min(side.and(Integer.MAX_VALUE));
      }
      inside |= parity.lt(0).toLong() << lane;
      close |= closest.lt(ONE).toLong() << lane;
    }
    doubtful[strip] = mask[strip] & close;
    mask[strip] &= odd ? ~inside : inside;
  }

  @Override
  public void keepNearChords(
      int[] lons,
      int[] lats,
      int strip,
      int middleLon,
      int middleLat,
      float[] frame,
      float[] chords,
      int count,
      int surelyIn,
      int maybeIn,
      long[] mask,
      long[] doubtful) {
    float unit = frame[0];
    float sin = frame[1];
    float cos = frame[2];
    long inside = 0;
    long near = 0;
    for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
      IntVector lon = IntVector.fromArray(INTS, lons, Long.SIZE * strip + lane);
      IntVector lat = IntVector.fromArray(INTS, lats, Long.SIZE * strip + lane);
      var across = ((FloatVector) lon.sub(middleLon).convert(VectorOperators.I2F, 0)).mul(unit);
      var up = ((FloatVector) lat.sub(middleLat).convert(VectorOperators.I2F, 0)).mul(unit);
      FloatVector bent = across.mul(across).mul(cos / 2);
      FloatVector x = up.mul(-sin).add(cos).mul(across);
      FloatVector y = bent.mul(sin).add(up);
      FloatVector z = up.mul(up).mul(-0.5f).sub(bent.mul(cos));
      IntVector least = IntVector.broadcast(INTS, Integer.MAX_VALUE);
      for (int at = 0; at < CHORD_TERMS * count; at += CHORD_TERMS) {
        FloatVector dx = x.sub(chords[at]);
        FloatVector dy = y.sub(chords[at + 1]);
        FloatVector dz = z.sub(chords[at + 2]);
        FloatVector wayX = FloatVector.broadcast(FLOATS, chords[at + 3]);
        FloatVector wayY = FloatVector.broadcast(FLOATS, chords[at + 4]);
        FloatVector wayZ = FloatVector.broadcast(FLOATS, chords[at + 5]);
        FloatVector ahead = dx.mul(wayX).add(dy.mul(wayY)).add(dz.mul(wayZ)).mul(chords[at + 6]);
        FloatVector share = ahead.reinterpretAsInts().max(0).min(ONE).reinterpretAsFloats();
        dx = dx.sub(share.mul(wayX));
        dy = dy.sub(share.mul(wayY));
        dz = dz.sub(share.mul(wayZ));
        least = least.min(dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz)).reinterpretAsInts());
      }
      inside |= least.lt(surelyIn).toLong() << lane;
      near |= least.compare(VectorOperators.LE, maybeIn).toLong() << lane;
    }
    doubtful[strip] = mask[strip] & near & ~inside;
    mask[strip] &= inside;
  }
}
