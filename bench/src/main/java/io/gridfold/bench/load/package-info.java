/**
 * Sends writes and queries to a target on a schedule that does not wait for replies, and records
 * how long they took.
 */
@NullMarked
package io.gridfold.bench.load;

import org.jspecify.annotations.NullMarked;
