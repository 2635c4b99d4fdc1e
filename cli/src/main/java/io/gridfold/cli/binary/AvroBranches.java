package io.gridfold.cli.binary;

import io.gridfold.cli.binary.Shape.Choice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * The branches that one record takes on the way to what is read, and each of its rows. A field that
 * only another branch has is none of theirs. One thread uses it.
 */
final class AvroBranches {
  private final IdentityHashMap<Shape.OfAvro, Map<Set<Choice>, Shape>> shapes =
      new IdentityHashMap<>();
  private final List<Set<Choice>> ofRows = new ArrayList<>();
  private Set<Choice> taken = Set.of();
  private Set<Choice> aroundRow = Set.of();

  void beginRecord() {
    ofRows.clear();
    taken = Set.of();
  }

  /** A null is no kind of its own, but stands for any. */
  void take(Place place, Schema union, Schema branch) {
    if (branch.getType() != Schema.Type.NULL
        && union.getTypes().size() > (union.isNullable() ? 2 : 1)) {
      taken = joined(taken, Set.of(new Choice(place.path, branch)));
    }
  }

  void beginRow() {
    aroundRow = taken;
    taken = Set.of();
  }

  void endRow() {
    ofRows.add(taken);
    taken = aroundRow;
  }

  /** The kind of each row so far. */
  List<Set<Choice>> ofRows() {
    return ofRows;
  }

  /** That of the record, were all its rows of one kind. */
  Shape shape(Shape.OfAvro whole, Set<Choice> kind) {
    Set<Choice> all = joined(taken, kind);
    return all.isEmpty()
        ? whole
        : shapes
            .computeIfAbsent(whole, _ -> new HashMap<>())
            .computeIfAbsent(all, _ -> new Shape.OfAvro(whole.schema(), "", all));
  }

  private static Set<Choice> joined(Set<Choice> some, Set<Choice> others) {
    if (some.isEmpty() || others.isEmpty()) {
      return some.isEmpty() ? others : some;
    }
    var all = new HashSet<>(some);
    all.addAll(others);
    return all;
  }
}
