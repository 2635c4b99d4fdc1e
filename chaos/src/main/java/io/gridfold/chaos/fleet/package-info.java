/** Readings as a pure function of seeds, so that a record need not hold them. */
@NullMarked
package io.gridfold.chaos.fleet;

import org.jspecify.annotations.NullMarked;
