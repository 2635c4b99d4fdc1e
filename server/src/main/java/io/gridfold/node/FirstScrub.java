package io.gridfold.node;

import io.gridfold.control.ControlMessage.AskReady;
import io.gridfold.control.ControlMessage.TellReady;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.tile.Holdings;
import io.gridfold.tile.Tiles;
import java.util.List;

/**
 * While the ledger is a pair, keeps a starting node unready until it has read its files through and
 * mended them, since the only other copy may be the next to go. It serves meanwhile. If no other
 * member is ready it does not wait, or a balancer would have no node left. Owned by the main loop.
 */
final class FirstScrub {
  private final Context context;
  private final Tiles tiles;
  private boolean asking;
  private boolean over;

  FirstScrub(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
  }

  /** Call it again and again, once nothing else keeps the node from being ready. */
  boolean isOver() {
    if (!over) {
      List<NodeId> pair = context.map().header().voters().pair();
      if (pair == null || isSound(Holdings.of(context, tiles))) {
        over = true;
      } else if (!asking) {
        ask(pair.getFirst().equals(context.self()) ? pair.getLast() : pair.getFirst());
      }
    }
    return over;
  }

  private static boolean isSound(Holdings holdings) {
    return holdings.unchecked() == 0 && holdings.caughtUp();
  }

  private void ask(NodeId member) {
    asking = true;
    context
        .peers()
        .call(
            member,
            AskReady::new,
            TellReady.class,
            Tuning.SECONDS,
            Peers.GiveUp.AT_TIMEOUT,
            answer -> {
              asking = false;
              over |= answer != null && !answer.ready();
            });
  }
}
