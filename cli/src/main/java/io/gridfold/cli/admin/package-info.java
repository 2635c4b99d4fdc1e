/** The operator's commands for a running cluster, which go through its HTTP API. */
package io.gridfold.cli.admin;
