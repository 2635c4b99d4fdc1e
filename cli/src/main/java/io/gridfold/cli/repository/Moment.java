package io.gridfold.cli.repository;

import io.gridfold.api.Service;

/**
 * A point in a cluster's history. A cluster that is taken back to older folders uses its cuts'
 * numbers and its datasets' ids again, so it says nothing about a moment that it has lost.
 *
 * @param writer of the cut, as {@link Service.Catalog#writerOf} gives it
 */
public record Moment(long cut, long writer) {
  public static Moment of(Service.Catalog catalog) {
    return new Moment(catalog.cut(), catalog.writerOf(catalog.cut()));
  }

  boolean leadsTo(Service.Catalog catalog) {
    return catalog.writerOf(cut) == writer;
  }
}
