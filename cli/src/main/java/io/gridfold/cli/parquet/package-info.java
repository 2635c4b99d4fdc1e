/** Reads and writes Parquet files for {@code import} and {@code export}. Nodes never see one. */
package io.gridfold.cli.parquet;
