package io.gridfold.cli.binary;

import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a value that is missing from one that its record's schema has no field for. A later schema
 * may have renamed that field, so such a value is not 0, and its record is a fault, unless the
 * dataset may lack it. One thread uses it.
 */
final class SchemaValues {
  /**
   * What one schema lacks.
   *
   * @param causes for each dataset, null if its value has a field
   * @param declared the mask of the datasets whose value it names itself
   * @param isReading whether it has a sensor, a time and a position, unlike another kind of event
   */
  private record Lacks(List<@Nullable String> causes, int declared, boolean isReading) {}

  private final InputOptions options;
  private final List<InputOptions> datasets;
  private final Set<String> mayLack;
  private final IdentityHashMap<Shape, Lacks> known = new IdentityHashMap<>();

  SchemaValues(InputOptions options, Set<String> mayLack) {
    this.options = options;
    this.mayLack = mayLack;
    datasets = options.all();
  }

  boolean lacksAny(Shape schema) {
    return options.missing != Missing.FAIL
        && known.computeIfAbsent(schema, this::of).causes.stream().anyMatch(Objects::nonNull);
  }

  /** The record keeps the readings that it has for the other datasets. */
  Parsed judge(Shape schema, Parsed record) {
    // Under the default rule, a row without its value is bad anyway.
    if (options.missing == Missing.FAIL) {
      return record;
    }
    Lacks lacks = known.computeIfAbsent(schema, this::of);
    var shares = new ArrayList<>(record.shares());
    var errors = new ArrayList<>(record.errors());
    long rejected = record.rejected();
    for (int at = 0; at < shares.size(); at++) {
      Parsed.Share share = shares.get(at);
      String dataset = datasets.get(at).dataset;
      if (lacks.causes.get(at) instanceof String cause
          && record.goodRows() > 0
          && share.values() == 0
          && !mayLack.contains(dataset)) {
        shares.set(at, new Parsed.Share(Rows.NONE, record.goodRows(), 0, share.quantity()));
        if (errors.isEmpty()) {
          errors.add(
              new Parsed.BadRow(
                  1, cause + ". If it is meant to have no such value, give --may-lack " + dataset));
          rejected += lacks.isReading ? 1 : 0;
        }
      }
    }
    return new Parsed(
        shares,
        rejected,
        errors,
        record.passedOver(),
        false,
        record.valueFields() | lacks.declared,
        record.valuelessKeys());
  }

  private Lacks of(Shape schema) {
    var causes = new ArrayList<@Nullable String>();
    int named = 0;
    for (InputOptions own : datasets) {
      var wanted = new WantedNames(own);
      named |= wanted.hasValueField(schema) ? 1 << causes.size() : 0;
      causes.add(wanted.lackOfValue(schema));
    }
    return new Lacks(causes, named, new WantedNames(options).hasAllButValue(schema));
  }
}
