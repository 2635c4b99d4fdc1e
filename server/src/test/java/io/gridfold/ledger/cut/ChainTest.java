package io.gridfold.ledger.cut;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.env.Tuning;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each ledger here is given by the writers of its cuts, with 0 for a release before 0.5.0. */
class ChainTest {
  private static final NodeId LEADER = new NodeId("a");

  @Test
  void forksPartWhateverTheirLengths() {
    assertTrue(chain(1, 1, 1).partsFrom(chain(1, 1, 2)));
    assertTrue(chain(1, 1, 1).partsFrom(chain(1, 1, 2, 2, 3)));
    assertTrue(chain(1, 1, 2, 2, 3).partsFrom(chain(1, 1, 1)));
    assertTrue(chain(0, 0, 0).partsFrom(chain(0, 0, 1, 1)));
  }

  @Test
  void aPrefixIsNoFork() {
    Chain whole = chain(0, 0, 1, 1, 2, 1);
    for (Chain prefix : List.of(chain(), chain(0), chain(0, 0, 1), chain(0, 0, 1, 1, 2), whole)) {
      assertTrue(whole.holds(prefix.end()));
      assertFalse(prefix.partsFrom(whole));
    }
  }

  @Test
  void anEntryOfAnotherForkIsRefusedEvenFromTheSameWriter() {
    LedgerState other = ledger(1);
    other.apply(new Entry(new NodeId("b"), 1, other.chain.end(), 0, List.of(), null).encode());
    LedgerState own = ledger(1, 1);
    assertNull(own.apply(entry(1, other.chain)));
    assertNull(own.apply(entry(0, own.chain)));
    assertNull(own.apply(entry(1, chain(1, 1, 1))));
    assertEquals(2, own.cut);
  }

  @Test
  void oneThatWasOvertakenByAnotherProposalIsNot() {
    assertNotNull(ledger(1, 1).apply(entry(2, chain(1))));
  }

  @Test
  void aViewTakesOnlyASnapshotThatContinuesIt() {
    var view = new LedgerView(LEADER, 9, Tuning.tiny());
    view.learn(throughSnapshot(ledger(1, 1, 1)));
    view.learn(throughSnapshot(ledger(1, 1, 2, 2)));
    assertEquals(chain(1, 1, 1), view.chain());
    view.learn(throughSnapshot(ledger(1, 1, 1, 2)));
    assertEquals(chain(1, 1, 1, 2), view.chain());
  }

  @Test
  void itBeginsAlikeWhereverAnEarlierReleaseTookItsSnapshot() {
    LedgerState.Image image = ledger(0, 0).image();
    var restored =
        new LedgerState(
            new LedgerState.Image(
                2, LEADER, image.map(), image.settled(), image.cuts(), null, null));
    restored.apply(entry(0, restored.chain));
    restored.apply(entry(1, restored.chain));
    assertEquals(chain(0, 0, 0, 1), restored.chain);
  }

  @Test
  void onlyAnUpgradedLedgerKeepsWhereItBegan() {
    LedgerState upgraded = throughSnapshot(ledger(0, 0, 0, 1, 1, 2));
    assertEquals(new ChainBase(3, upgraded.map.header().nextIds().stream()), upgraded.upgrade);
    assertNull(throughSnapshot(ledger(0, 0)).upgrade);
    assertNull(throughSnapshot(ledger(1, 1, 2)).upgrade);
  }

  @Test
  void aForgottenReignIsNeitherHeldNorContradicted() {
    Chain old = chain(LongStream.rangeClosed(1, 502).toArray()).recent();
    assertEquals(500, old.reigns().size());
    assertFalse(old.holds(chain(1, 2).end()));
    assertFalse(old.partsFrom(chain(1, 2)));
    assertTrue(old.holds(chain(1, 2, 3).end()));
  }

  @Test
  void aLedgerKnowsWhoWroteACutAfterHoursOfElections() {
    Chain chain = throughSnapshot(ledger(LongStream.rangeClosed(1, 5_000).toArray())).chain;
    assertEquals(1, chain.writerOf(1));
    assertTrue(chain.holds(chain(1, 2).end()));
    assertTrue(chain.partsFrom(chain(1, 9)));
  }

  @Test
  void aFullChainForgetsItsOldestReign() {
    var reigns =
        LongStream.rangeClosed(1, Chain.MOST_REIGNS).mapToObj(cut -> new Chain.Reign(cut, cut));
    Chain next = new Chain(Chain.MOST_REIGNS, 1, reigns.toList()).followedBy(new byte[1], -1);
    assertEquals(Chain.MOST_REIGNS, next.reigns().size());
    assertFalse(next.partsFrom(chain(9)));
    assertEquals(2, next.writerOf(2));
  }

  private static LedgerState throughSnapshot(LedgerState state) {
    return new LedgerState(Stored.decode(state.image().encode(), LedgerState.Image.class));
  }

  private static Chain chain(long... writers) {
    return ledger(writers).chain;
  }

  private static LedgerState ledger(long... writers) {
    var state = new LedgerState();
    for (long writer : writers) {
      assertNotNull(state.apply(entry(writer, state.chain)));
    }
    return state;
  }

  private static byte[] entry(long writer, Chain after) {
    return new Entry(LEADER, writer, writer == 0 ? null : after.end(), 0, List.of(), null).encode();
  }
}
