package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one backup does about damaged objects. One whose readings the cluster still holds is
 * replaced. Any other may be their only copy, so it stays until the operator gives it up.
 *
 * @param damage by the objects' keys
 */
record Mending(Map<String, DamagedObjectException> damage, Consumer<String> notes) {
  /** What to fetch again. An earlier backup has done so for the objects that are {@code known}. */
  Set<Fetcher.Place> places(
      List<Series> all, ClusterState state, Restores restores, Set<String> known) {
    return all.stream()
        .flatMap(series ->
            series.objects().stream()
                .filter(object -> isDamaged(object) && !known.contains(object.key()))
                .filter(object -> holderOf(object, series, state, restores).isPresent())
                .map(object -> new Fetcher.Place(series.name(), object.hour())))
        .collect(Collectors.toSet());
  }

  /** The cluster's dataset, at a moment when it had all of an object's readings. */
  private static Optional<Sighting> holderOf(
      HourObject object, Series series, ClusterState state, Restores restores) {
    return state.find(series.source()) != null
        ? Optional.of(
            new Sighting(
                state.cluster,
                new Moment(object.cut(), state.catalog.writerOf(object.cut())),
                series.source().id(),
                object.lastFall(),
                0))
        : restores.of(series).living(state).loaded(object);
  }

  /**
   * Takes out the damaged objects whose readings have all been fetched again.
   *
   * @param fetched objects with all that the cluster holds of their hours, by their datasets' ids
   * @param isFull whether those have the new readings too. No count then shows that none is
   *     missing, so an object that may be sound stays
   */
  List<Series> withoutReplaced(
      List<Series> all,
      ClusterState state,
      Restores restores,
      Map<Integer, List<HourObject>> fetched,
      boolean isFull) {
    return without(
        all,
        (series, object) ->
            holderOf(object, series, state, restores)
                .filter(_ -> !(isFull && damageOf(object).mayPass()))
                .filter(holder ->
                    isReplaced(
                        object,
                        series,
                        holder,
                        Objects.requireNonNull(state.named(series.name())),
                        fetched.getOrDefault(holder.id(), List.of())))
                .isPresent(),
        "Its readings were fetched again.");
  }

  private boolean isReplaced(
      HourObject object,
      Series series,
      Sighting holder,
      Service.DatasetInfo dataset,
      List<HourObject> fetched) {
    long rows = rowsIn(fetched, object.hour());
    long savedRows =
        rowsIn(
            series.only(one -> one.hour() == object.hour() && !fetched.contains(one)).objects(),
            object.hour());
    // A loss that was accepted before 0.5.1 shows only in the number of readings. The hour's other
    // readings can hide that, so one that may be sound goes only if none is missing.
    boolean areEnough =
        damageOf(object).mayPass()
            ? rows >= savedRows
            : object.fromMillis() > 0 || rows >= object.rows();
    return areEnough
        && dataset.lostAt() <= holder.at().cut()
        && object.keptFromMillis() >= ClusterState.droppedBefore(dataset, holder.lastFall());
  }

  private static long rowsIn(List<HourObject> objects, long hour) {
    return objects.stream().filter(one -> one.hour() == hour).mapToLong(HourObject::rows).sum();
  }

  /** Gives up all the damaged objects. */
  List<Series> withoutDamaged(List<Series> all, BackupRun.Operator operator) {
    List<HourObject> unreadable = damagedIn(all).filter(one -> damageOf(one).mayPass()).toList();
    if (!unreadable.isEmpty()) {
      operator.confirmGivingUp(unreadable);
    }
    return without(all, (_, _) -> true, "This backup has only what the cluster still holds of it.");
  }

  /** Names the damaged objects that are left, and gives their keys. */
  Set<String> report(List<Series> all) {
    damagedIn(all).forEach(object -> notes.accept(damageOf(object).getMessage() + "."));
    return damagedIn(all).map(HourObject::key).collect(Collectors.toSet());
  }

  private List<Series> without(List<Series> all, BiPredicate<Series, HourObject> goes, String why) {
    var left = new ArrayList<Series>();
    for (Series series : all) {
      var objects = new ArrayList<HourObject>();
      for (HourObject object : series.objects()) {
        if (isDamaged(object) && goes.test(series, object)) {
          notes.accept(damageOf(object).getMessage() + ". " + why);
        } else {
          objects.add(object);
        }
      }
      left.add(series.with(objects));
    }
    return left;
  }

  private Stream<HourObject> damagedIn(List<Series> all) {
    return all.stream().flatMap(series -> series.objects().stream()).filter(this::isDamaged);
  }

  private boolean isDamaged(HourObject object) {
    return damage.containsKey(object.key());
  }

  private DamagedObjectException damageOf(HourObject object) {
    return Objects.requireNonNull(damage.get(object.key()));
  }
}
