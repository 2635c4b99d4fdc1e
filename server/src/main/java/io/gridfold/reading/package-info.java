/**
 * Readings and the questions asked of them, in stored units: milliseconds, 1e-7 degrees and 1e-6 of
 * a value. Depends only on {@code region}.
 */
package io.gridfold.reading;
