package io.gridfold.cli.binary;

/**
 * Where a record comes from, which a schema registry's reader needs to know.
 *
 * @param topic empty if it is not from Kafka
 */
public record Origin(String topic, long sentMillis) {
  static final Origin NONE = new Origin("", 0);
}
