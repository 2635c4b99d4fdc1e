/**
 * What protocol code is handed instead of reaching for it: clock, randomness, network, disk and
 * executors. The runtime implements these with real ones, and the simulator with seeded fakes.
 */
package io.gridfold.env;
