/**
 * Messages between nodes, over TCP.
 *
 * <p>Two nodes share up to two connections, one for each {@code Lane}, dialled by whichever first
 * has something to send and used in both directions. A connection begins with a {@code Preamble} in
 * the clear, then TLS where it is set up, then a {@code Hello} each way, then {@code PeerFrame}s.
 */
package io.gridfold.runtime.transport;
