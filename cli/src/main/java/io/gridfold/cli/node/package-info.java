/** {@code gridfold node}: reads a node's options, and joins the runtime, the node and its HTTP. */
package io.gridfold.cli.node;
