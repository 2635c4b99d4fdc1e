package io.gridfold.client;

import java.math.BigDecimal;
import java.util.List;

/** The cells of a heat map that are not empty, at one cut. */
public record Grid(long cut, List<Cell> cells) {
  /** Column 0 is west, and row 0 is south. */
  public record Cell(
      int col, int row, long count, BigDecimal sum, double avg, BigDecimal min, BigDecimal max) {}
}
