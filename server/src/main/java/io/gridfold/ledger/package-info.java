/**
 * The ledger's contents (the cuts and the cluster map), every node's copy of them, and the rounds
 * that prove a cut fresh. Committed entries are facts, so any node may pass them to any other.
 */
package io.gridfold.ledger;
