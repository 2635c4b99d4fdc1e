/**
 * A client for Java 17 and later, which speaks only the public HTTP API. Start at {@link
 * io.gridfold.client.Gridfold}. Every call blocks, and fails with {@link
 * io.gridfold.client.GridfoldException}.
 */
package io.gridfold.client;
