/** Starts node processes on loopback and injects faults by a seeded schedule. */
@NullMarked
package io.gridfold.chaos.nemesis;

import org.jspecify.annotations.NullMarked;
