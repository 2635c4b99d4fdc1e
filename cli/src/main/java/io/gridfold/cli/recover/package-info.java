/** {@code gridfold recover}: turns the folders of a cluster that cannot run again into a backup. */
package io.gridfold.cli.recover;
