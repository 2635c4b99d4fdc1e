package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Cuts;

/**
 * A point in a cluster's history. A cluster that is taken back to older folders uses its cuts'
 * numbers and its datasets' ids again, so it says nothing about a moment that it has lost.
 *
 * @param writer of the cut, as {@link Service.Catalog#writerOf} gives it
 */
public record Moment(long cut, long writer) {
  /** Before the first cut of any cluster. */
  static final Moment EVER = new Moment(Cuts.EVER, 0);

  public static Moment of(Service.Catalog catalog) {
    return new Moment(catalog.cut(), catalog.writerOf(catalog.cut()));
  }

  public boolean leadsTo(Service.Catalog catalog) {
    return cut <= catalog.cut() && catalog.writerOf(cut) == writer;
  }
}
