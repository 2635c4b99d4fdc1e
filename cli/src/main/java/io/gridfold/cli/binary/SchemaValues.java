package io.gridfold.cli.binary;

import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a value that is missing from one that its record's schema has no field for. A later schema
 * may have renamed that field, so such a value is never 0, and its record is a fault. One thread
 * uses it.
 */
final class SchemaValues {
  /**
   * What one schema lacks.
   *
   * @param causes for each dataset, null if its value has a field
   * @param isReading whether it has a sensor, a time and a position, unlike another kind of event
   */
  private record Lacks(List<@Nullable String> causes, boolean isReading) {}

  private static final Lacks NONE = new Lacks(List.of(), true);

  private final InputOptions options;
  private final List<InputOptions> datasets;
  private final Set<String> mayLack;
  private final IdentityHashMap<Shape, Lacks> known = new IdentityHashMap<>();
  private final BitSet declared = new BitSet();

  SchemaValues(InputOptions options, Set<String> mayLack) {
    this.options = options;
    this.mayLack = mayLack;
    datasets = options.all();
  }

  /** Whether a schema so far has had a field for the value of the dataset at some place. */
  boolean declares(int share) {
    return declared.get(share);
  }

  /** The record keeps the readings that it has for the other datasets. */
  Parsed judge(Shape schema, Parsed record) {
    // Under the default rule, a row without its value is bad anyway.
    Lacks lacks = options.missing == Missing.FAIL ? NONE : known.computeIfAbsent(schema, this::of);
    if (lacks.causes.isEmpty() || record.goodRows() == 0) {
      return record;
    }
    var shares = new ArrayList<>(record.shares());
    var errors = new ArrayList<>(record.errors());
    long rejected = record.rejected();
    for (int at = 0; at < shares.size(); at++) {
      Parsed.Share share = shares.get(at);
      if (lacks.causes.get(at) instanceof String cause && share.values() == 0) {
        shares.set(at, new Parsed.Share(Rows.NONE, record.goodRows(), 0, share.quantity()));
        String dataset = datasets.get(at).dataset;
        if (errors.isEmpty() && !mayLack.contains(dataset)) {
          errors.add(
              new Parsed.BadRow(
                  1, cause + ". If it is meant to have no such value, give --may-lack " + dataset));
          rejected += lacks.isReading ? 1 : 0;
        }
      }
    }
    return new Parsed(shares, rejected, errors, record.passedOver(), record.hasColumns());
  }

  private Lacks of(Shape schema) {
    var causes = new ArrayList<@Nullable String>();
    boolean lacksOne = false;
    for (InputOptions own : datasets) {
      var wanted = new WantedNames(own);
      if (wanted.hasValueField(schema)) {
        declared.set(causes.size());
      }
      causes.add(wanted.lackOfValue(schema));
      lacksOne |= causes.getLast() != null;
    }
    return lacksOne ? new Lacks(causes, new WantedNames(options).hasAllButValue(schema)) : NONE;
  }
}
