package io.gridfold.sim.consensus;

import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The one sequence of commands that every machine must apply, and the invariants on it. */
final class History {
  private final World world;
  private final List<Long> commands = new ArrayList<>();
  private final List<Long> hashes = new ArrayList<>(List.of(0L));
  private final Map<Long, Integer> places = new HashMap<>();
  private final Map<Integer, String> leaders = new HashMap<>();

  History(World world) {
    this.world = world;
  }

  int size() {
    return commands.size();
  }

  int terms() {
    return leaders.size();
  }

  long hash(int count) {
    return hashes.get(count);
  }

  /** No divergence, and so no lost commit: a place that was ever applied keeps its command. */
  void applied(Host host, int place, long command) {
    if (place == commands.size()) {
      check(places.put(command, place) == null, "command " + command + " was applied twice");
      commands.add(command);
      hashes.add(hashes.getLast() * 1_000_003 + command);
    } else if (commands.get(place) != command) {
      check(false, "lost commit: " + host + " applied another command at place " + place);
    }
  }

  void restored(Host host, int count, long hash) {
    check(hashes.get(count) == hash, host + " restored a snapshot of another history");
  }

  void acknowledged(Host host, long command, int appliedCount) {
    check(
        places.getOrDefault(command, Integer.MAX_VALUE) < appliedCount,
        host + " acknowledged command " + command + " without applying it");
  }

  /** One leader a term, and only one run of its process. */
  void led(Host host, int term) {
    String leader = host + "#" + host.starts();
    String first = leaders.putIfAbsent(term, leader);
    if (first != null && !first.equals(leader)) {
      check(false, "term " + term + " was led by " + first + " and " + leader);
    }
  }

  void check(boolean holds, String problem) {
    if (!holds) {
      world.fail(new AssertionError(problem));
    }
  }
}
