/** The {@code gridfold} program. It only names the commands, which live in other packages. */
package io.gridfold.cli;
