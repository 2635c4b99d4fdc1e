/** Production nodes on simulated hosts: their layout, their settings and their health. */
package io.gridfold.sim.cluster;
