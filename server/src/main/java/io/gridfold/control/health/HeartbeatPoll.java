package io.gridfold.control.health;

import io.gridfold.control.health.ControlMessage.AskBeat;
import io.gridfold.control.health.ControlMessage.TellBeat;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.tile.TileMessage;
import io.gridfold.tile.replica.CopyCheck;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks other nodes how they are just now. Called on the main loop. */
public record HeartbeatPoll(Context context) implements CopyCheck {
  public static final long ANSWER_NANOS = 2 * Tuning.SECONDS;
  private static final long AGAIN_NANOS = 200 * Tuning.MILLIS;

  /** Gives null if the node does not answer. */
  public void ask(NodeId node, Consumer<@Nullable Heartbeat> then) {
    context
        .peers()
        .call(
            node,
            AskBeat::new,
            TellBeat.class,
            ANSWER_NANOS,
            Peers.GiveUp.AT_TIMEOUT,
            answer -> then.accept(answer == null ? null : answer.beat()));
  }

  @Override
  public void verify(NodeId peer, int tile, Consumer<Boolean> then) {
    verify(peer, tile, context.nowNanos() + context.tuning().giveUpNanos(), then);
  }

  private void verify(NodeId peer, int tile, long endNanos, Consumer<Boolean> then) {
    context.send(peer, new TileMessage.Verify(List.of(tile)));
    ask(
        peer,
        beat -> {
          if (beat == null || beat.holdings().lacking().contains(tile)) {
            then.accept(false);
          } else if (beat.holdings().verified().contains(tile)) {
            then.accept(true);
          } else if (context.nowNanos() - endNanos > 0) {
            then.accept(false);
          } else {
            context.loop().schedule(AGAIN_NANOS, () -> verify(peer, tile, endNanos, then));
          }
        });
  }
}
