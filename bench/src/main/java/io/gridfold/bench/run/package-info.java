/**
 * The course of a benchmark: preload, timed steps, drills, the check of the answers and the report.
 */
@NullMarked
package io.gridfold.bench.run;

import org.jspecify.annotations.NullMarked;
