package io.gridfold.store;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.Run;
import io.gridfold.cell.repeat.Locator;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds repeats in a tile's segments. Rows in random order of time may be in any of them, so the
 * segments that are asked often get {@link Locator}s, and those merge until they are few. The cost
 * of a row then grows only with the logarithm of what is stored. The tile's writer reads them, and
 * the store's disk job changes them.
 */
final class Locators {
  /** Merging so many rows keeps a checkpoint waiting for a few seconds. */
  private static final long MOST_ROWS = 1 << 28;

  /** Locators are dropped when the store has been scrubbed so often with no row meeting them. */
  static final int IDLE_SCRUBS = 600;

  /** What a locator knows of a segment. It does not keep a deleted file mapped. */
  private record Member(long number, int rows, Box bounds) {}

  private static final class Group {
    final Locator locator;
    final List<Member> members;
    final Box times;
    final long rows;
    volatile boolean damaged;
    volatile boolean used = true;

    Group(Locator locator, List<Member> members) {
      this.locator = locator;
      this.members = members;
      rows = members.stream().mapToLong(Member::rows).sum();
      times =
          Box.ALL.during(
              members.stream().mapToLong(member -> member.bounds.fromMillis()).min().orElse(0),
              members.stream().mapToLong(member -> member.bounds.untilMillis()).max().orElse(0));
    }
  }

  /** Oldest first, which is mostly largest first. */
  private volatile List<Group> groups = List.of();

  private final Fingerprints fingerprints;
  private final Supplier<List<Segment>> segments;
  private final Mappings mappings;
  private int scrubs;

  Locators(Mappings mappings, Fingerprints fingerprints, Supplier<List<Segment>> segments) {
    this.segments = segments;
    this.mappings = mappings;
    this.fingerprints = fingerprints;
  }

  void close() {
    fingerprints.close();
    setGroups(List.of());
  }

  /** A writer that still reads one of those that go finds it damaged. */
  private void setGroups(List<Group> left) {
    for (Group group : groups) {
      if (!left.contains(group)) {
        mappings.closeLater(() ->
            mappings.discard(
                List.of(
                    new WeakReference<>(group.locator.buckets()),
                    new WeakReference<>(group.locator.entries()))));
      }
    }
    groups = left;
  }

  /** Marks the arrivals that these segments hold. */
  void markHeld(List<Segment> segments, Arrivals arrivals) {
    List<Group> all = groups;
    Map<Long, Run> unasked = all.isEmpty() ? Map.of() : byNumber(segments);
    for (Group group : all) {
      if (!group.damaged && ask(group, arrivals, unasked)) {
        group.members.forEach(member -> unasked.remove(member.number));
      }
    }
    for (Segment segment : segments.reversed()) {
      if (all.isEmpty() || unasked.containsKey(segment.file().number())) {
        segment.run().markHeld(arrivals);
      }
    }
  }

  /** Returns false if the locator is damaged, which only costs time. */
  private static boolean ask(Group group, Arrivals arrivals, Map<Long, Run> runs) {
    long[] located;
    try {
      located = group.locator.locate(arrivals, group.times);
    } catch (DamagedFileException _) {
      group.damaged = true;
      return false;
    }
    if (arrivals.firstMillis() < group.times.untilMillis()) {
      group.used = true;
    }
    Locator.markHeld(arrivals, located, run -> runs.get(group.members.get(run).number));
    return true;
  }

  /** Counts time as a store can, so that idle locators give their room on the disk back. */
  void onScrub() {
    fingerprints.age(segments.get());
    if (++scrubs % IDLE_SCRUBS == 0) {
      setGroups(groups.stream().filter(group -> group.used).toList());
      groups.forEach(group -> group.used = false);
    }
  }

  /** Makes fingerprints, a filter or a locator, or merges two, and says whether it has. */
  boolean tend(List<Segment> segments, Folder folder, Filters filters) {
    for (Segment segment : segments) {
      Run run = segment.run();
      if (run.wantsFingerprints() && fingerprints.hasRoomFor(run)) {
        if (fingerprints.cover(run, run.restoreFingerprints())) {
          filters.forget(run);
          run.setFilter(null);
        }
        return true;
      }
      // A backlog in order of time passes each segment once, and a filter is far quicker to ask.
      if (run.wantsFilter()) {
        run.restoreFilter();
        filters.admit(run);
        return true;
      }
    }
    if (groups.isEmpty() && segments.stream().noneMatch(segment -> segment.run().wantsLocator())) {
      return false;
    }
    Map<Long, Run> runs = byNumber(segments);
    setGroups(groups.stream().filter(group -> !group.damaged && isAlive(group, runs)).toList());
    for (int newer = groups.size() - 1; newer > 0; newer--) {
      Group one = groups.get(newer - 1);
      Group other = groups.get(newer);
      if (one.rows <= 2 * other.rows && one.rows + other.rows <= MOST_ROWS) {
        merge(newer - 1, runs, folder);
        return true;
      }
    }
    groups.forEach(group -> group.members.forEach(member -> runs.remove(member.number)));
    for (Segment segment : segments) {
      if (runs.containsKey(segment.file().number()) && segment.run().wantsLocator()) {
        add(segment, folder);
        filters.forget(segment.run());
        segment.run().setFilter(null);
        return true;
      }
    }
    return false;
  }

  private static boolean isAlive(Group group, Map<Long, Run> runs) {
    return group.members.stream().anyMatch(member -> runs.containsKey(member.number));
  }

  private void add(Segment segment, Folder folder) {
    Run run = segment.run();
    LongSupplier keys = Locator.keysOf(run);
    var member = new Member(segment.file().number(), run.rows(), run.bounds());
    replace(groups.size(), 0, List.of(member), keys, () -> Locator.END, folder);
  }

  /** Merges a group with the next, and leaves out the segments that are gone. */
  private void merge(int first, Map<Long, Run> runs, Folder folder) {
    var members = new ArrayList<Member>();
    LongSupplier some = liveKeys(groups.get(first), runs, members);
    LongSupplier others = liveKeys(groups.get(first + 1), runs, members);
    replace(first, 2, members, some, others, folder);
  }

  private static LongSupplier liveKeys(Group group, Map<Long, Run> runs, List<Member> live) {
    int[] numbers = new int[group.members.size()];
    for (int i = 0; i < numbers.length; i++) {
      Member member = group.members.get(i);
      numbers[i] = runs.containsKey(member.number) ? live.size() : -1;
      if (numbers[i] >= 0) {
        live.add(member);
      }
    }
    return group.locator.keys(numbers);
  }

  /** Puts a new group in place of so many. If a locator's file is damaged, those just go. */
  private void replace(
      int first,
      int count,
      List<Member> members,
      LongSupplier some,
      LongSupplier others,
      Folder folder) {
    long rows = members.stream().mapToLong(Member::rows).sum();
    var changed = new ArrayList<>(groups);
    changed.subList(first, first + count).clear();
    try {
      changed.add(
          first, new Group(folder.writeLocator(some, others, rows, members.size()), members));
    } catch (DamagedFileException _) {
      // Their segments are searched one by one, until they ask for locators again.
    }
    setGroups(changed);
  }

  private static Map<Long, Run> byNumber(List<Segment> segments) {
    var runs = new HashMap<Long, Run>();
    segments.forEach(segment -> runs.put(segment.file().number(), segment.run()));
    return runs;
  }
}
