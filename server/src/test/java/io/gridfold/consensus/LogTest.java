package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a log of five entries of term 1 holds after a change and a restart. */
class LogTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final Group GROUP = Group.founding(List.of(A, B));

  private Disk disk;
  private Log log;

  @BeforeEach
  void fill(@TempDir Path dir) {
    disk = new FileDisk(dir);
    log = new Log(disk, GROUP.voters());
    LongStream.rangeClosed(1, 5).forEach(index -> log.append(new RaftEntry(1, index, null, null)));
    log.sync();
  }

  @Test
  void aVoteIsKeptAndHandedToRaft() {
    log.vote(3, B);

    var restored = new LogStore(restart(), null, null, null).restore(A).getTermPersistentState();
    assertEquals(3, restored.getTerm());
    assertEquals(B, RaftModels.node(restored.getVotedFor()));
  }

  @Test
  void entriesThatWereCutOffStayAway() {
    log.truncateFrom(3);

    assertEquals(List.of("1/1", "1/2"), entriesAfterRestart());
  }

  @Test
  void entriesThatWereReplacedStayReplaced() {
    log.truncateFrom(3);
    log.append(new RaftEntry(2, 3, null, null));
    log.append(new RaftEntry(2, 4, null, null));

    assertEquals(List.of("1/1", "1/2", "2/3", "2/4"), entriesAfterRestart());
  }

  @Test
  void aSnapshotKeepsTheEntriesThatFollowFromIt() {
    log.compact(new Snapshot(new Position(1, 3), GROUP, new byte[1]));

    assertEquals(List.of("1/4", "1/5"), entriesAfterRestart());
  }

  @Test
  void aSnapshotOfAnotherTermDropsThemAll() {
    log.compact(new Snapshot(new Position(2, 3), GROUP, new byte[1]));

    assertEquals(List.of(), entriesAfterRestart());
    assertEquals(3, Remembered.on(disk).lastIndex());
  }

  @Test
  void whatHappensWhileASnapshotIsWrittenIsKept() {
    var snapshot = new Snapshot(new Position(1, 3), GROUP, new byte[1]);
    var begun =
        RaftLogFile.begin(
            disk, new RaftLogFile.Frame(log.standing(), snapshot, 4, log.entriesAfter(3)));
    log.vote(2, B);
    log.truncateFrom(5);
    log.append(new RaftEntry(2, 5, null, null));
    log.sync();
    log.compact(snapshot);
    log.sync(begun);
    begun.dropIfUnused();
    log.append(new RaftEntry(2, 6, null, null));

    assertEquals(List.of("1/4", "2/5", "2/6"), entriesAfterRestart());
    assertEquals(B, Remembered.on(disk).votedFor());
  }

  private List<String> entriesAfterRestart() {
    return restart().entries().stream().map(entry -> entry.term() + "/" + entry.index()).toList();
  }

  private Log restart() {
    log.sync();
    log.close();
    return new Log(disk, List.of());
  }
}
