package io.gridfold.identity;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.env.Env;
import io.gridfold.env.Tuning;
import io.gridfold.identity.IdentityMessage.Greeting;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.peer.Peers;
import java.util.List;

/** Consensus behind a node's {@link RaftFence}, with nothing else of the node. */
public final class FencedRaft {
  private FencedRaft() {}

  public static Consensus start(Env env, Consensus.Options options, Consensus.Machine machine) {
    Tuning tuning = Tuning.standard(1 << 30);
    var view = new LedgerView(options.self(), env.network().process(), tuning);
    var context = new Context(env, tuning, new Peers(options.self(), env), view, null, null);
    var notices = new Notices(env.loop());
    var cluster = new OwnCluster(context, notices, 1);
    cluster.onServing();
    env.disk().syncFolder("");
    var fence =
        new RaftFence(
            context,
            cluster,
            new OwnName(context, cluster, notices, ""),
            Absent.read(env, List.of()),
            Start.read(env.disk()),
            (_, greeting) -> greeting,
            send -> Consensus.start(env, options, machine, send));
    env.network()
        .listen((from, process, message) -> {
          if (message instanceof Greeting greeting) {
            fence.onGreeting(from, process, greeting);
          } else {
            fence.receive(from, process, (ConsensusMessage) message);
          }
        });
    return fence.consensus;
  }
}
