/**
 * Agreement on one sequence of commands, by Raft, made safe for members that return with an old or
 * empty disk. It does not know what the commands mean.
 */
package io.gridfold.consensus;
