package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.LostReadings;
import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two machines alone store some writes, and are lost together, while each tile replica has got more
 * or fewer of the rows. Another dataset must go on. The two then return, or the loss is accepted,
 * or both at about the same time. The calling thread owns it.
 */
public final class LossDrill {
  private final World world;
  private final Rig rig;
  private final Cluster cluster;
  private final LossRecord frail;
  private List<NodeId> someStream = List.of();
  private @Nullable LostReadings named;
  private long seenCut;
  private boolean feeding = true;

  private LossDrill(World world) {
    this.world = world;
    int nodes = world.pick(List.of(5, 5, 6, 7));
    Settings settings =
        Settings.tiny()
            .with("bufferBytes", 1L << 16)
            .with("memoryBytes", world.pick(List.of(1L << 17, 1L << 20)))
            .with("snapshotEvery", world.pick(List.of(5, 100)))
            .with("tileRowsPerSecond", world.pick(List.of(5, 1 << 20)))
            .with("tileMaxRows", world.pick(List.of(300L, 1L << 20)));
    world.network().setEncoding(world.chance(0.2));
    rig = Rig.start(world, settings, nodes, nodes);
    cluster = rig.cluster();
    frail = new LossRecord(world);
    cluster.watch(
        new Member.Watcher() {
          @Override
          public void onLedger(LedgerView view) {
            if (view.cut() > seenCut) {
              see(view);
            }
          }
        });
  }

  public static Report run(World world) {
    return new LossDrill(world).run();
  }

  private void see(LedgerView view) {
    seenCut = view.cut();
    view.map().openStreams().findFirst().ifPresent(stream -> someStream = stream.replicas());
    if (view.map().gaps().accepted().stream().anyMatch(one -> one.cut() == seenCut)) {
      frail.onAccepted(seenCut, Objects.requireNonNull(named));
    }
    if (view.map().gaps().changedAt() == seenCut) {
      world.trace(() -> "GAPS " + view.map().gaps());
      named = new Losses(view).describe();
    }
  }

  private Report run() {
    rig.health().await();
    writeToAnother(1);
    feed();
    world.runFor(world.random().nextLong(300 * MILLIS, 6 * SECONDS));
    boolean losesTiles = world.chance(0.2);
    List<Member> lost = losesTiles ? loseAllTiles() : loseTwoCopies();
    world.runFor(4 * SECONDS);
    List<Member> left = cluster.members().stream().filter(node -> !lost.contains(node)).toList();
    if (world.chance(0.3)) {
      world.pick(left).host().crash();
    }
    rig.health().await(() -> left.stream().allMatch(Member::isReady), "a sound node is unready");
    if (!losesTiles) {
      writeToAnother(world.pick(List.of(1, 1, 100)));
    }
    if (world.chance(0.3)) {
      lost.forEach(node -> node.host().crash());
      lost.forEach(node -> node.host().disk().wipe());
    }
    long awayNanos = world.random().nextLong(world.pick(List.of(10L, 500L, 6_000L)) * MILLIS);
    world.after(awayNanos, () -> lost.forEach(this::bringBack));
    world.runFor(world.random().nextLong(10 * MILLIS));
    acceptAnyLoss(world.pick(left));
    if (world.chance(0.5)) {
      world.after(
          world.random().nextLong(600 * MILLIS), () -> left.forEach(node -> node.host().crash()));
    }
    world.runFor(awayNanos + SECONDS);
    return finish();
  }

  private void feed() {
    if (feeding) {
      frail.write(rig.anyNode());
      frail.export(rig.anyNode(), () -> {});
      world.after(world.random().nextLong(300 * MILLIS), this::feed);
    }
  }

  private List<Member> loseTwoCopies() {
    List<Member> two =
        cluster.members().stream()
            .filter(node -> someStream.subList(0, 2).contains(node.host().id()))
            .toList();
    var starvedFromNanos = new HashMap<Host, Long>();
    for (Member node : cluster.members()) {
      if (!two.contains(node)) {
        starvedFromNanos.put(node.host(), world.nowNanos() + world.random().nextLong(2 * SECONDS));
      }
    }
    world
        .network()
        .setFilter((_, to, message) ->
            !(starvedFromNanos.get(to) instanceof Long from)
                || switch (message) {
                  case IntakeMessage.StoreChunk _, IntakeMessage.FetchedChunks _ -> false;
                  case MergeMessage.Slices _ -> world.nowNanos() < from;
                  default -> true;
                });
    world.runFor(1_800 * MILLIS);
    for (Member node : two) {
      cluster.holdDown(node);
      if (world.chance(0.5)) {
        node.host().pause();
      } else {
        node.host().losePower();
      }
    }
    world.network().setFilter((_, _, _) -> true);
    return two;
  }

  private List<Member> loseAllTiles() {
    for (Member node : cluster.members()) {
      node.host().crash();
      var disk = node.host().disk();
      disk.paths().stream().filter(path -> path.matches("tiles/.*/.*")).forEach(disk::loseFile);
    }
    return List.of();
  }

  private void bringBack(Member node) {
    node.host().resume();
    cluster.release(node);
  }

  /** A hundred of these are more than the buffer holds. */
  private void writeToAnother(int writes) {
    for (int i = 0; i < writes; i++) {
      List<Reading> readings =
          Stream.generate(() ->
                  new Reading(
                      "x".repeat(54) + world.random().nextInt(1_000_000),
                      world.nowMillis(),
                      world.random().nextInt(1_000_000),
                      0,
                      1))
              .limit(10)
              .toList();
      var batch = rig.history().dataset("other").newBatch(readings);
      rig.insist(
          "a write to another dataset", outcome -> rig.client().write(anyReady(), batch, outcome));
    }
  }

  private Member anyReady() {
    return world.pick(cluster.members().stream().filter(Member::isReady).toList());
  }

  private void acceptAnyLoss(Member node) {
    frail.call(
        node,
        Service::loss,
        loss -> {
          if (loss.id() != 0) {
            frail.call(
                node,
                service -> Client.naming(service).acceptLoss(loss.id()),
                accepted -> {
                  if (accepted.parts().size() != loss.parts().size()) {
                    throw Invariant.LOSSES_ARE_NAMED.broken(loss + " was accepted as " + accepted);
                  }
                });
          }
        });
  }

  private Report finish() {
    for (Member node : cluster.members()) {
      var done = new ArrayList<Member>();
      rig.health()
          .await(
              () -> {
                acceptAnyLoss(node);
                frail.export(node, () -> done.add(node));
                world.runFor(200 * MILLIS);
                return !done.isEmpty();
              },
              "an export keeps failing");
    }
    feeding = false;
    checkReplicasAgree();
    rig.health()
        .await(
            () -> {
              frail.export(rig.anyNode(), () -> {});
              world.runFor(300 * MILLIS);
              return !frail.sendAgain(rig.anyNode());
            },
            "readings that are sent again do not count");
    rig.history().check();
    return frail.check();
  }

  private void checkReplicasAgree() {
    world.runFor(SECONDS);
    rig.health()
        .await(
            () -> rig.health().latest().orElseThrow().bufferBytes() == 0,
            "the buffer is not trimmed");
    rig.health().await();
    rig.audit().checkHealed();
  }
}
