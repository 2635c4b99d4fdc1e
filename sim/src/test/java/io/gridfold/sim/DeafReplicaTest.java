package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.env.Env;
import io.gridfold.env.Network;
import io.gridfold.peer.PeerMessage.Ping;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A replica that talks but does not hear is not waited for, while the horizon outdates the rest.
 */
class DeafReplicaTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(256 << 20), 5, 5);

  @Test
  void queriesGoOnPromptly() {
    var networks = new HashMap<Member, Network>();
    rig.cluster()
        .watch(
            new Member.Watcher() {
              @Override
              public void onStart(Member member, Env env) {
                networks.put(member, env.network());
              }
            });
    rig.health().await();
    Service any = rig.anyNode().service().orElseThrow();
    await(any.create("noise"));
    await(naming(any).setRetention("noise", 15_000));
    world.runFor(SECONDS);
    List<String> replicas = await(any.status()).tiles().getFirst().replicas();
    List<Member> members = rig.cluster().members();
    for (Member deaf : members.stream().filter(node -> replicas.contains(node.name())).toList()) {
      world.network().block(members.stream().map(Member::host).toList(), List.of(deaf.host()));
      Network talk = networks.get(deaf);
      var answers = new ArrayList<CompletableFuture<?>>();
      for (int box = 0; box < 300; box++) {
        var asked =
            List.of(Buckets.of(new Box(box * 1_000, 1_000_000, 0, 1_000_000, 0, Box.FOREVER)));
        for (Member node : members) {
          var answer = node.service().orElseThrow().aggregate("noise", asked);
          if (!node.equals(deaf)) {
            answers.add(answer);
            world.after(1_500 * MILLIS, () -> assertTrue(answer.isDone(), "late via " + node));
          }
        }
        // It is never silent for long, as when it serves many clients or thinks that it leads.
        members.forEach(node -> deaf.host().run(() -> talk.send(node.host().id(), new Ping())));
        world.runFor(10 * MILLIS);
      }
      world.runFor(2 * SECONDS);
      answers.forEach(CompletableFuture::join);
      world.network().heal();
      rig.health().await();
    }
  }

  private <T> T await(CompletableFuture<T> done) {
    world.runUntil(done::isDone, 6 * SECONDS);
    assertTrue(done.isDone());
    return done.join();
  }
}
