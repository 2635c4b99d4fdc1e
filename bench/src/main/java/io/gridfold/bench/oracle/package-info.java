/**
 * Checks answers by brute force, from the workload and the cut that acknowledged each request. It
 * shares no code with the server.
 */
@NullMarked
package io.gridfold.bench.oracle;

import org.jspecify.annotations.NullMarked;
