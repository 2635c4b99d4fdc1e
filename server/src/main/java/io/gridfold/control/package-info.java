/**
 * What the ledger's leader does: it folds reports into cuts, and runs the policies that edit the
 * map. Each policy reads the map and the nodes' heartbeats, and keeps nothing that a new leader
 * needs.
 */
package io.gridfold.control;
