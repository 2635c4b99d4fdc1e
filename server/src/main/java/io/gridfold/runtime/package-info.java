/**
 * The real {@link io.gridfold.env.Env} of a node process: threads, files, peer sockets, TLS and
 * metrics. It knows nothing of the protocols that run on it.
 */
package io.gridfold.runtime;
