/**
 * Wires the roles into one node, and routes messages to them. The same code runs in the simulator.
 */
package io.gridfold.node;
