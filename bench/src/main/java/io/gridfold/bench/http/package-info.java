/** Gridfold's HTTP API as a load target, and the few calls that read its state. */
@NullMarked
package io.gridfold.bench.http;

import org.jspecify.annotations.NullMarked;
