/**
 * Avro and Protobuf, for {@code import} and the Kafka ingest. A record is spelt as the JSON that
 * its schema's field names make, and the rules for JSON do the rest.
 */
package io.gridfold.cli.binary;
