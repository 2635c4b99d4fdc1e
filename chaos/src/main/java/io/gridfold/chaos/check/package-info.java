/** Judges a record against the promises. Nothing here talks to a cluster. */
@NullMarked
package io.gridfold.chaos.check;

import org.jspecify.annotations.NullMarked;
