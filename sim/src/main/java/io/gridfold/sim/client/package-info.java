/**
 * Clients that use the cluster through {@link io.gridfold.api.Service} and record what they get.
 */
package io.gridfold.sim.client;
