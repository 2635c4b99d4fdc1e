/** The record of a run: everything that clients sent and got, and every fault. */
@NullMarked
package io.gridfold.chaos.history;

import org.jspecify.annotations.NullMarked;
