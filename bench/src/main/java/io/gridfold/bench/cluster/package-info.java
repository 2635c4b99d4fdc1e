/**
 * The cluster around the load: starts local nodes, injects faults, and reads what the nodes spent.
 */
@NullMarked
package io.gridfold.bench.cluster;

import org.jspecify.annotations.NullMarked;
