package io.gridfold.control.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.Group;
import io.gridfold.control.FakeLeader;
import io.gridfold.control.health.Reach;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Freshness;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VoterPolicyTest {
  private static final List<NodeId> OLD = Stream.of("a", "b", "c").map(NodeId::new).toList();
  private static final List<NodeId> NEW = Stream.of("a", "b", "d").map(NodeId::new).toList();

  /** A node that asks only the old voters would otherwise never learn of the new. */
  @Test
  void theOldVotersStayUntilARoundHasConfirmedTheChange() {
    var leader = new FakeLeader();
    Context base = leader.context;
    var noRoundYet =
        new Freshness(
            base.env(), base.peers(), base.view(), base.feed(), null, List.of(), Long.MAX_VALUE);
    var context =
        new Context(base.env(), base.tuning(), base.peers(), base.view(), base.feed(), noRoundYet);
    var swapped =
        (Consensus)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Consensus.class},
                (_, _, _) -> new Group(9, NEW, List.of()));
    leader.commit(draft -> {
      Stream.concat(OLD.stream(), NEW.stream())
          .distinct()
          .forEach(id -> draft.nodes.add(FakeLeader.node(id, id.name(), "")));
      draft.voters = draft.voters.moved(OLD, List.of(), draft.cut);
    });
    var policy =
        new VoterPolicy(
            context, leader.heartbeats, _ -> false, new Reach(context, leader.heartbeats), swapped);

    leader.commit(policy::plan);
    leader.commit(policy::plan);

    assertEquals(List.of(OLD, NEW), context.map().header().voters().groups());
  }
}
