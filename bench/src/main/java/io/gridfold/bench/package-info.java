/**
 * The feed and bench commands. This module knows a cluster only through its public HTTP API and its
 * launcher.
 */
@NullMarked
package io.gridfold.bench;

import org.jspecify.annotations.NullMarked;
