/**
 * Which cluster a node is in, and which process has each name: founding, keeping other clusters and
 * namesakes out, and which addresses may be dialled.
 */
package io.gridfold.identity;
