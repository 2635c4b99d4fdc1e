package io.gridfold.env;

/**
 * Something that a salvage had to leave out.
 *
 * @param rows how many readings it held, or 0 if nothing that is left can tell
 */
public record Loss(String what, long rows) {
  public static Loss uncounted(String what) {
    return new Loss(what, 0);
  }
}
