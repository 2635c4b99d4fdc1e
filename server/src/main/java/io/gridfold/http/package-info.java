/**
 * The HTTP front end of a node, on Netty: the public API and the map page. It turns requests into
 * calls of {@link io.gridfold.api.Service} and knows nothing else of the cluster.
 *
 * <p>A {@code Connection} makes an {@code Exchange} of each request, and the {@code Router} passes
 * it through the {@code Authenticator} to an endpoint.
 */
package io.gridfold.http;
