/**
 * Distinct sensors and percentiles, which no cell's totals can give. {@code BreakdownVisitor}
 * tallies a tile's rows by value and by sensor, {@code TileTallies} carries that to the gateway,
 * and {@code WindowTallies} adds a window's tallies up. They are exact, so the order is no matter.
 */
package io.gridfold.breakdown;
