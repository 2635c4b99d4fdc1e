/** The small text files that several commands take, such as a token or a list of ids. */
package io.gridfold.cli.text;
