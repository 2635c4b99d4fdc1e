/**
 * The workloads: cities, cars and boxes. A reading is a pure function of the seed, the car and the
 * tick, so nothing that was sent has to be kept.
 */
@NullMarked
package io.gridfold.bench.workload;

import org.jspecify.annotations.NullMarked;
