package io.gridfold.intake.stream;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.intake.IntakeMessage.AskGroup;
import io.gridfold.intake.IntakeMessage.AskProgress;
import io.gridfold.intake.IntakeMessage.GroupProgress;
import io.gridfold.intake.IntakeMessage.MemberAsk;
import io.gridfold.intake.IntakeMessage.MemberProgress;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.ledger.Context;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Asks the nodes of a group how far they have come, once for all the writers that want to know.
 * Credit rests on its replies, but no promise does. Owned by the main loop.
 */
public final class ProgressRelay {
  /** Stands for a stream in the relay's own asks. */
  public static final int STREAM = -1;

  private final Context context;
  private final Pacer asker;
  private final Map<NodeId, Progress> replies = new HashMap<>();
  private Map<NodeId, AskGroup> waiting = new LinkedHashMap<>();
  private Map<NodeId, AskGroup> served = Map.of();
  private Set<NodeId> awaited = new HashSet<>();

  public ProgressRelay(Context context) {
    this.context = context;
    asker = new Pacer(context.loop(), context.view()::cutGapNanos, this::ask);
  }

  public void onAsk(NodeId writer, AskGroup ask) {
    waiting.put(writer, ask);
    asker.soon();
  }

  public void onProgress(NodeId member, Progress progress) {
    replies.put(member, progress);
    if (awaited.remove(member) && awaited.isEmpty()) {
      answer();
    }
  }

  private void ask() {
    // A member that is later than this is left out, and its reply serves the next writers.
    answer();
    served = waiting;
    waiting = new LinkedHashMap<>();
    var tiles = new LinkedHashMap<NodeId, Set<Integer>>();
    for (AskGroup group : served.values()) {
      for (MemberAsk member : group.members()) {
        tiles.computeIfAbsent(member.node(), _ -> new TreeSet<>()).addAll(member.ask().tiles());
      }
    }
    awaited = new HashSet<>(tiles.keySet());
    tiles.forEach((node, ids) ->
        context.send(node, new AskProgress(STREAM, context.nowNanos(), List.copyOf(ids))));
    if (!awaited.isEmpty()) {
      asker.later();
    }
  }

  private void answer() {
    if (served.isEmpty()) {
      return;
    }
    served.forEach((writer, group) -> {
      var members = new ArrayList<MemberProgress>();
      for (MemberAsk member : group.members()) {
        if (replies.get(member.node()) instanceof Progress all
            && all.ask().tiles().containsAll(member.ask().tiles())) {
          members.add(new MemberProgress(member.node(), partOf(all, member.ask())));
        }
      }
      context.send(writer, new GroupProgress(members));
    });
    served = Map.of();
    replies.clear();
  }

  private static Progress partOf(Progress all, AskProgress ask) {
    long[] cuts =
        ask.tiles().stream()
            .mapToLong(tile -> all.cuts()[Collections.binarySearch(all.ask().tiles(), tile)])
            .toArray();
    return new Progress(ask, cuts, all.budget(), all.level());
  }
}
