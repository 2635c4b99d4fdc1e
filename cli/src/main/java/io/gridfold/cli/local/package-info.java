/** {@code gridfold local} and {@code gridfold demo}: a cluster of processes on this machine. */
package io.gridfold.cli.local;
