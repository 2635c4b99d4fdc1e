/**
 * The command {@code ingest kafka}. It commits an offset only once every record before it is stored
 * in the cluster or kept in the dead-letter file.
 */
package io.gridfold.cli.kafka;
