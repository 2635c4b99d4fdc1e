package io.gridfold.cli.data;

import picocli.CommandLine.Option;

/** The question before a step that may lose data, as a picocli mixin. */
public final class Confirmation {
  @Option(names = "--yes", description = "Go on without asking.")
  private boolean confirmed;

  boolean isGiven() {
    return confirmed;
  }

  /** Prints the warning, and fails unless the user agrees. */
  public void require(String warning) {
    System.out.println(warning);
    if (!confirmed) {
      String answer = IO.readln("Type yes to go on: ");
      if (answer == null || !answer.strip().equalsIgnoreCase("yes")) {
        throw new IllegalStateException("nothing was done. Type yes, or give --yes");
      }
    }
  }
}
