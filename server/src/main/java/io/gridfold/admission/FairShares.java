package io.gridfold.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who holds how much of something that clients share. It is a tree of the {@link Sharer#groups}, so
 * the client that holds most is found in logarithmic time: that of the token with most, and of that
 * token's address with most. Its user guards it against other threads.
 *
 * @param <T> what holds a part, such as a connection
 */
public final class FairShares<T> {
  private record Part(Sharer client, long size) {}

  private final class Group {
    final long number = groupsMade++;
    final Map<Object, Group> members = new HashMap<>();
    final TreeSet<Group> largestFirst = new TreeSet<>(order);
    final SequencedSet<T> holders = new LinkedHashSet<>();
    long size;
  }

  private final Comparator<Group> order =
      Comparator.<Group>comparingLong(group -> -group.size)
          .thenComparingLong(group -> group.number);
  private final Map<T, Part> parts = new HashMap<>();
  private long groupsMade;
  private final Group all = new Group();

  /** Notes a holder's part, as its client's newest. A size of 0 forgets the holder. */
  public void put(T holder, Sharer client, long size) {
    Part before = size > 0 ? parts.put(holder, new Part(client, size)) : parts.remove(holder);
    // Adding first spares making the client's groups again.
    Group own = size > 0 ? add(client, size) : null;
    if (before != null) {
      add(before.client, -before.size).holders.remove(holder);
    }
    if (own != null) {
      own.holders.add(holder);
    }
  }

  public void remove(T holder) {
    if (parts.get(holder) instanceof Part part) {
      put(holder, part.client, 0);
    }
  }

  private Group add(Sharer client, long size) {
    Group parent = all;
    all.size += size;
    for (Object key : client.groups()) {
      Group group = parent.members.computeIfAbsent(key, _ -> new Group());
      parent.largestFirst.remove(group);
      group.size += size;
      if (group.size == 0) {
        parent.members.remove(key);
      } else {
        parent.largestFirst.add(group);
      }
      parent = group;
    }
    return parent;
  }

  public long total() {
    return all.size;
  }

  /** What a client holds: the mean of its token's, its address's and its own. */
  public long heldBy(Sharer client) {
    List<?> keys = client.groups();
    Group group = all;
    long sum = 0;
    for (Object key : keys) {
      group = group.members.get(key);
      if (group == null) {
        break;
      }
      sum += group.size;
    }
    return sum / keys.size();
  }

  /** What the client with most holds, or 0 if that is this one. */
  public long mostBesides(Sharer client) {
    Group largest = largest(client);
    return largest == null ? 0 : largest.size;
  }

  /**
   * The newest holder of the sharer with most, of those that have more than this one and several
   * holders. It is for sharers that are in one group each.
   */
  public @Nullable T spareBesides(Sharer client) {
    long own = heldBy(client);
    for (Group group : all.largestFirst) {
      if (group.size <= own) {
        break;
      }
      if (group.holders.size() > 1) {
        return group.holders.getLast();
      }
    }
    return null;
  }

  /** Forgets the oldest holders of the clients with most until the rest fit, and gives them. */
  public List<T> trimTo(long limit) {
    var evicted = new ArrayList<T>();
    while (all.size > limit && largest(null) instanceof Group group) {
      evicted.add(group.holders.getFirst());
      remove(evicted.getLast());
    }
    return evicted;
  }

  /**
   * Notes a new part, and makes room for it at the cost of clients that have more.
   *
   * @param preferred those to evict before a client's oldest
   * @return the holders that were forgotten, which include the new one if it is refused
   */
  public List<T> admit(T holder, Sharer client, long size, long limit, Predicate<T> preferred) {
    put(holder, client, size);
    var evicted = new ArrayList<T>();
    while (size > 0 && all.size > limit && parts.size() > 1 && !evicted.contains(holder)) {
      evicted.add(
          largest(client) instanceof Group group
              ? group.holders.stream()
                  .filter(preferred)
                  .findFirst()
                  .orElse(group.holders.getFirst())
              : holder);
      remove(evicted.getLast());
    }
    return evicted;
  }

  /** The client with most, or null if that is the given one, which wins a tie. */
  private @Nullable Group largest(@Nullable Sharer given) {
    Group group = all;
    boolean isGiven = given != null;
    for (int depth = 0; !group.largestFirst.isEmpty(); depth++) {
      Group next = group.largestFirst.first();
      Group own = given != null && isGiven ? group.members.get(given.groups().get(depth)) : null;
      isGiven = own != null && own.size == next.size;
      group = own != null && isGiven ? own : next;
    }
    return isGiven ? null : group;
  }
}
