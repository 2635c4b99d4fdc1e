/**
 * Runs real nodes through faults under load and checks what their clients saw. It knows only the
 * public API and shares no code with the server.
 */
@NullMarked
package io.gridfold.chaos;

import org.jspecify.annotations.NullMarked;
