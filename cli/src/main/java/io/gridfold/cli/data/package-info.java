/**
 * The commands that move readings in and out of a running cluster: import, export, query, backup
 * and restore. They read input with {@code io.gridfold.input} and talk through the client.
 */
package io.gridfold.cli.data;
