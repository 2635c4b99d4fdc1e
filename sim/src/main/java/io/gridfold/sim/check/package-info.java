/**
 * What clients sent and got, and the check of it against the promises. The brute force here shares
 * no code with the index.
 */
package io.gridfold.sim.check;
