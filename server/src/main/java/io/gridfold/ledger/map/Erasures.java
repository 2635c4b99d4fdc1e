package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.api.Erasure;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One dataset's erasures, and the passes that carry them out. See journal/erasing.md. Immutable,
 * and any thread may read it.
 */
public final class Erasures {
  public static final Erasures NONE = new Erasures(Map.of(), new TreeMap<>(), 0);

  /**
   * An erasure that an admin has asked for.
   *
   * @param atMillis by the members' clocks
   * @param nextStream the chunks of this stream and later ones have no match until it is lifted
   */
  public record Demand(
      @JsonProperty("name") String name,
      @JsonProperty("rule") ErasureRule rule,
      @JsonProperty("cut") long cut,
      @JsonProperty("at") long atMillis,
      @JsonProperty("nextStream") int nextStream,
      @JsonProperty("liftedCut") long liftedCut) {
    public Demand liftedAt(long newCut) {
      return new Demand(name, rule, cut, atMillis, nextStream, newCut);
    }
  }

  /**
   * It takes all the demands since the pass before, which is done by then. Replicas that have
   * reached its cut set the matches apart, and all drop them as their step for {@code dropCut}. A
   * cut is 0 until it has been.
   *
   * @param doneAtMillis when it was done, or one of its demands was last lifted
   */
  public record Pass(
      @JsonProperty("cut") long cut,
      @JsonProperty("dropCut") long dropCut,
      @JsonProperty("doneCut") long doneCut,
      @JsonProperty("doneAt") long doneAtMillis) {
    /** The cut whose work the nodes must report. An entry edits one dataset, so it is unique. */
    public long stageCut() {
      return Math.max(cut, dropCut);
    }

    public Pass datedAtLeast(long millis) {
      return new Pass(cut, dropCut, doneCut, Math.max(doneAtMillis, millis));
    }
  }

  /**
   * Records to put, and demands to forget. A pass goes with its last demand.
   *
   * @param outdatedBelow no replica may go on from files before this cut, which would have the
   *     readings of a demand that is forgotten
   */
  public record Edit(
      @JsonProperty("dataset") int dataset,
      @JsonProperty("demands") List<Demand> demands,
      @JsonProperty("passes") List<Pass> passes,
      @JsonProperty("forgotten") List<String> forgotten,
      @JsonProperty("outdatedBelow") long outdatedBelow) {
    public Edit(int dataset, Pass pass) {
      this(dataset, List.of(), List.of(pass), List.of(), 0);
    }
  }

  private static final long FOR_WRITES = 0;

  /** When this node took the last change of the demands, so no other rules share it. 0 if none. */
  public final long rulesCut;

  /** By name, the oldest first. */
  private final Map<String, Demand> demands;

  private final NavigableMap<Long, Pass> passes;

  /** By the cuts of passes. They are made when first needed. */
  private final Map<Long, ErasureFilter> filters = new ConcurrentHashMap<>();

  private Erasures(Map<String, Demand> demands, NavigableMap<Long, Pass> passes, long rulesCut) {
    this.demands = demands;
    this.passes = passes;
    this.rulesCut = rulesCut;
  }

  Erasures edited(Edit edit, long editCut) {
    var newDemands = new LinkedHashMap<>(demands);
    var newPasses = new TreeMap<>(passes);
    edit.demands.forEach(demand -> newDemands.put(demand.name, demand));
    edit.passes.forEach(pass -> newPasses.put(pass.cut, pass));
    edit.forgotten.forEach(newDemands::remove);
    Set<Long> used =
        newDemands.values().stream()
            .map(demand -> newPasses.higherKey(demand.cut))
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    newPasses.keySet().removeIf(cut -> !used.contains(cut));
    return new Erasures(newDemands, newPasses, newDemands.equals(demands) ? rulesCut : editCut);
  }

  Edit image(int dataset, long forgottenCut) {
    return new Edit(
        dataset, List.copyOf(demands()), List.copyOf(passes.values()), List.of(), forgottenCut);
  }

  /** The oldest first. */
  public Collection<Demand> demands() {
    return Collections.unmodifiableCollection(demands.values());
  }

  public @Nullable Demand demand(String name) {
    return demands.get(name);
  }

  /** Null while it waits for one. */
  public @Nullable Pass passOf(Demand demand) {
    return passes.higherEntry(demand.cut) instanceof Map.Entry<Long, Pass> pass
        ? pass.getValue()
        : null;
  }

  public boolean isDone(Demand demand) {
    return passOf(demand) instanceof Pass pass && pass.doneCut > 0;
  }

  public long lastDropCut() {
    return passes.reversed().values().stream().limit(2).mapToLong(Pass::dropCut).max().orElse(0);
  }

  /** The drop of the last pass that is done, or 0. */
  public long doneDropCut() {
    return passes.reversed().values().stream()
        .filter(pass -> pass.doneCut > 0)
        .findFirst()
        .map(Pass::dropCut)
        .orElse(0L);
  }

  /** The pass that is not done, if there is one. */
  public @Nullable Pass openPass() {
    Pass last = passes.isEmpty() ? null : passes.lastEntry().getValue();
    return last != null && last.doneCut == 0 ? last : null;
  }

  /** The first whose readings a replica still has if it stands at a cut. */
  public @Nullable Pass passAfter(long cut) {
    Long first = passes.floorKey(cut);
    return passes.tailMap(first == null ? cut : first).values().stream()
        .filter(pass -> pass.dropCut == 0 || pass.dropCut > cut)
        .findFirst()
        .orElse(null);
  }

  /** What no write may store. */
  public ErasureFilter forWrites() {
    return demands.isEmpty()
        ? ErasureFilter.NONE
        : filters.computeIfAbsent(FOR_WRITES, _ -> filter(demand -> demand.liftedCut == 0));
  }

  /** What a pass drops. */
  public ErasureFilter filterOf(Pass pass) {
    return filters.computeIfAbsent(pass.cut, _ -> filter(demand -> pass.equals(passOf(demand))));
  }

  public ErasureFilter filter(Predicate<Demand> chosen) {
    return new ErasureFilter(demands.values().stream().filter(chosen).map(Demand::rule).toList());
  }

  /** The oldest first. */
  public List<Erasure> describe() {
    return demands.values().stream().map(this::describe).toList();
  }

  public Erasure describe(Demand demand) {
    Pass pass = passOf(demand) instanceof Pass own ? own : new Pass(0, 0, 0, 0);
    return new Erasure(
        demand.name, demand.rule, demand.cut, pass.dropCut, pass.doneCut, demand.liftedCut);
  }
}
