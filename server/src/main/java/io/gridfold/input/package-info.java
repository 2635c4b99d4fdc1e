/**
 * The one place that turns outside bytes into readings, for HTTP, import and Kafka alike, and that
 * writes the forms which come back in: CSV exports and backups. Start at {@link
 * io.gridfold.input.Input}. It knows nothing of the network.
 */
package io.gridfold.input;
