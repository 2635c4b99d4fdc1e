/**
 * The innermost loops. Each kernel is a whole loop over primitives, arrays and addresses, and has a
 * scalar and a vector form that give the same bits. {@link io.gridfold.kernel.Kernels} alone
 * chooses between them. No other package knows the Vector API.
 */
package io.gridfold.kernel;
