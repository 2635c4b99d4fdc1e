package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A dataset. Its id is never used again, so rows on their way to a deleted one go nowhere.
 *
 * @param retentionMillis 0 keeps everything
 * @param horizonMillis earlier readings do not count
 * @param drops what stays dropped although the horizon has since fallen below it
 * @param tags as {@link Tags#text} gives them
 * @param quantity its {@link Measurements} as text, which is empty if none are declared
 * @param unrestored the times that its restore has yet to load, as {@link Unrestored#text} gives
 *     them
 * @param lostAt the last cut that accepted a loss of its readings, or 0
 * @param awaitsClocks its retention was set while the clocks were not, so its horizon has yet to
 *     move
 * @param bornAt the cut that made it, or 0 if that was before 0.5.1
 */
public record Dataset(
    @JsonProperty("id") int id,
    @JsonProperty("name") String name,
    @JsonProperty("retentionMillis") long retentionMillis,
    @JsonProperty("horizonMillis") long horizonMillis,
    @JsonProperty("drops")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Drop> drops,
    @JsonProperty("tags")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        String tags,
    @JsonProperty("quantity")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        String quantity,
    @JsonProperty("unrestored")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        String unrestored,
    @JsonProperty("lostAt") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lostAt,
    @JsonProperty("awaitsClocks") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean awaitsClocks,
    @JsonProperty("bornAt") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long bornAt) {
  public static final int MAX_COUNT = 1_000;

  /**
   * A horizon that has since fallen. In the tiles and streams with ids below these, which are those
   * that existed then, earlier readings never count again.
   */
  public record Drop(
      @JsonProperty("horizonMillis") long horizonMillis,
      @JsonProperty("nextTile") int nextTile,
      @JsonProperty("nextStream") int nextStream) {}

  public Dataset(int id, String name, long retentionMillis, long horizonMillis) {
    this(id, name, retentionMillis, horizonMillis, 0);
  }

  public Dataset(int id, String name, long retentionMillis, long horizonMillis, long bornAt) {
    this(id, name, retentionMillis, horizonMillis, List.of(), "", "", "", 0, false, bornAt);
  }

  public Dataset with(Tags newTags) {
    return new Dataset(
        id,
        name,
        retentionMillis,
        horizonMillis,
        drops,
        newTags.text(),
        quantity,
        unrestored,
        lostAt,
        awaitsClocks,
        bornAt);
  }

  public Measurements measurements() {
    return Measurements.of(quantity, name);
  }

  public Dataset measuring(String newQuantity) {
    return new Dataset(
        id,
        name,
        retentionMillis,
        horizonMillis,
        drops,
        tags,
        newQuantity,
        unrestored,
        lostAt,
        awaitsClocks,
        bornAt);
  }

  public Dataset after(RestoreStep step) {
    Unrestored times = step.applyTo(Unrestored.parse(unrestored));
    return new Dataset(
        id,
        name,
        retentionMillis,
        horizonMillis,
        drops,
        tags,
        quantity,
        times.text(),
        lostAt,
        awaitsClocks,
        bornAt);
  }

  public Dataset withLossAt(long cut) {
    return new Dataset(
        id,
        name,
        retentionMillis,
        horizonMillis,
        drops,
        tags,
        quantity,
        unrestored,
        cut,
        awaitsClocks,
        bornAt);
  }

  public Dataset awaitingClocks(boolean awaits) {
    return new Dataset(
        id,
        name,
        retentionMillis,
        horizonMillis,
        drops,
        tags,
        quantity,
        unrestored,
        lostAt,
        awaits,
        bornAt);
  }

  /** Throws a refusal if a restore has yet to load readings of a box's times. */
  public void requireRestored(Box box) {
    if (unrestoredWords(box) instanceof String words) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the " + words);
    }
  }

  /** For the status, while queries of some times are refused. */
  public Stream<String> warnings() {
    return Stream.ofNullable(unrestoredWords(Box.ALL)).map(words -> "The " + words + ".");
  }

  private @Nullable String unrestoredWords(Box box) {
    if (unrestored.isEmpty()) {
      return null;
    }
    Periods missing =
        Unrestored.parse(unrestored)
            .all()
            .within(Periods.of(Math.max(box.fromMillis(), horizonMillis), box.untilMillis()));
    return missing.isEmpty()
        ? null
        : ("restore of %1$s has not loaded all readings between %2$s and %3$s. If it has ended, run it again with --merge,"
                + " or do without them by DELETE /v1/datasets/%1$s/restore")
            .formatted(
                name,
                Instant.ofEpochMilli(missing.list().getFirst().fromMillis()),
                Instant.ofEpochMilli(missing.list().getLast().untilMillis()));
  }

  public Dataset raised(long newRetentionMillis, long newHorizonMillis) {
    return new Dataset(
        id,
        name,
        newRetentionMillis,
        newHorizonMillis,
        drops.stream().filter(drop -> drop.horizonMillis > newHorizonMillis).toList(),
        tags,
        quantity,
        unrestored,
        lostAt,
        awaitsClocks,
        bornAt);
  }

  public Dataset lowered(long newRetentionMillis, long newHorizonMillis, Change.NextIds next) {
    var drop = new Drop(horizonMillis, next.tile(), next.stream());
    return new Dataset(
        id,
        name,
        newRetentionMillis,
        newHorizonMillis,
        Stream.concat(drops.stream(), Stream.of(drop)).toList(),
        tags,
        quantity,
        unrestored,
        lostAt,
        awaitsClocks,
        bornAt);
  }

  /** The earliest time that counts in a tile's files. */
  public long horizonOfTile(int tile) {
    return horizonAfter(drop -> tile < drop.nextTile);
  }

  /** The earliest time that counts in a stream's chunks. */
  public long horizonOfStream(int stream) {
    return horizonAfter(drop -> stream < drop.nextStream);
  }

  private long horizonAfter(Predicate<Drop> applies) {
    return drops.stream()
        .filter(applies)
        .mapToLong(Drop::horizonMillis)
        .reduce(horizonMillis, Math::max);
  }

  public Service.DatasetInfo info() {
    return new Service.DatasetInfo(
        name,
        retentionMillis,
        horizonMillis,
        Tags.parse(tags),
        drops.stream().collect(Collectors.toMap(Drop::nextTile, Drop::horizonMillis, Math::max)),
        Unrestored.parse(unrestored),
        lostAt,
        quantity);
  }

  /** The part of a box that retention has left. */
  public Box retained(Box box) {
    return box.during(Math.max(box.fromMillis(), horizonMillis), box.untilMillis());
  }
}
