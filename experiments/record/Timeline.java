import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Who was slow or refused, in which state of the cluster. */
final class Timeline {
  /** The node is -1 for a flood, which strikes none, and -2 for a fault of all. */
  private record Fault(String name, int node, long from, long to) {
    boolean strikes(Log.Reply reply) {
      return node == -2 || node == reply.node();
    }
  }

  private final List<Fault> faults = new ArrayList<>();
  private final Map<String, List<Log.Reply>> replies = new TreeMap<>();

  /** Each line is {@code NAME NODE FROM TO}, with seconds since the epoch. */
  Timeline(List<String> lines) {
    for (String line : lines) {
      String[] words = line.split(" ");
      faults.add(
          new Fault(words[0], Integer.parseInt(words[1]), micros(words[2]), micros(words[3])));
    }
  }

  boolean cutOff(Log.Reply reply) {
    return faults.stream()
        .filter(fault -> fault.name().startsWith("apart") && fault.strikes(reply))
        .anyMatch(fault -> fault.from() < reply.start() && reply.end() < fault.to());
  }

  void add(Log.Reply reply, String kind) {
    String state = "";
    boolean struck = false;
    for (Fault fault : faults) {
      if (fault.from() < reply.end() && reply.start() < fault.to()) {
        state += fault.name() + " ";
        struck |= fault.strikes(reply);
      }
    }
    state = state.isEmpty() ? "calm " : state;
    String key = state + (struck ? "STRUCK " : "") + kind;
    replies.computeIfAbsent(key, _ -> new ArrayList<>()).add(reply);
  }

  void print() {
    long start =
        replies.values().stream().flatMap(List::stream).mapToLong(Log.Reply::start).min().orElse(0);
    replies.forEach((key, all) -> {
      long[] ms =
          all.stream()
              .filter(reply -> reply.status() == 200)
              .mapToLong(reply -> (reply.end() - reply.start()) / 1000)
              .sorted()
              .toArray();
      System.out.printf(
          "%s: %d of %d, in %d/%d/%d/%d ms%n",
          key, ms.length, all.size(), at(ms, 0.5), at(ms, 0.99), at(ms, 0.999), at(ms, 1));
      all.stream()
          .filter(reply -> reply.status() != 200)
          .sorted(Comparator.comparingLong(Log.Reply::start))
          .collect(Collectors.groupingBy(reply -> reply.status() + " " + reply.cause()))
          .forEach((cause, refused) -> print(cause, refused, start));
    });
  }

  private static void print(String cause, List<Log.Reply> refused, long start) {
    System.out.printf(
        "    %d from %.1f to %.1f s, in %d ms at most: %.150s%n",
        refused.size(),
        (refused.getFirst().start() - start) / 1e6,
        (refused.getLast().start() - start) / 1e6,
        refused.stream().mapToLong(reply -> reply.end() - reply.start()).max().orElse(0) / 1000,
        cause);
  }

  private static long at(long[] sorted, double share) {
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(share * sorted.length) - 1];
  }

  private static long micros(String seconds) {
    return (long) (Double.parseDouble(seconds) * 1e6);
  }
}
