/** Talking to other nodes: noticing the silent ones, and matching replies to requests. */
package io.gridfold.peer;
