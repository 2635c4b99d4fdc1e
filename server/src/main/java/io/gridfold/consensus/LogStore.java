package io.gridfold.consensus;

import io.gridfold.env.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import java.util.function.Supplier;

/** Presents a {@link Log} to MicroRaft. Owned by the consensus loop. */
final class LogStore implements RaftStore {
  private final Log log;
  private final RaftLoop loop;
  private final SnapshotWriter snapshots;
  private final Supplier<RaftLog> raftLog;

  /** {@code raftLog} is not asked until MicroRaft has started. */
  LogStore(Log log, RaftLoop loop, SnapshotWriter snapshots, Supplier<RaftLog> raftLog) {
    this.snapshots = snapshots;
    this.raftLog = raftLog;
    this.log = log;
    this.loop = loop;
  }

  /**
   * The state to start from. Every node starts as if it could vote, and {@link Guard} decides when
   * it does. The snapshot's members pose as the first ones, because MicroRaft's constructor fails
   * if a snapshot changes this node's role.
   */
  RestoredRaftState restore(NodeId self) {
    var make = RaftModels.FACTORY;
    RaftLogFile.Standing standing = log.standing();
    Snapshot snapshot = log.snapshot();
    Group first = Group.founding(standing.founders());
    SnapshotEntry restored = null;
    if (snapshot != null) {
      Group group = snapshot.group();
      first = new Group(0, group.voters(), group.learners(), group.step());
      restored =
          make.createSnapshotEntryBuilder()
              .setTerm(snapshot.at().term())
              .setIndex(snapshot.at().index())
              .setSnapshotChunks(List.of(RaftModels.chunk(snapshot)))
              .setGroupMembersView(RaftModels.view(group))
              .build();
    }
    NodeId votedFor = standing.votedFor();
    return new RestoredRaftState(
        make.createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(RaftModels.endpoint(self))
            .setVoting(true)
            .build(),
        RaftModels.view(first),
        make.createRaftTermPersistentStateBuilder()
            .setTerm(standing.term())
            .setVotedFor(votedFor == null ? null : RaftModels.endpoint(votedFor))
            .build(),
        restored,
        log.entries().stream().map(RaftModels::logEntry).toList());
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    log.vote(state.getTerm(), votedFor == null ? null : RaftModels.node(votedFor));
    flush();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    loop.callBack(() -> entries.forEach(entry -> log.append(RaftModels.entry(entry))));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    loop.callBack(() -> {
      if (chunk.getOperation() instanceof SnapshotWriter.Unencoded) {
        snapshots.write(chunk, log, loop);
      } else {
        log.compact(RaftModels.snapshot(chunk));
      }
    });
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    loop.callBack(() -> log.truncateFrom(index));
  }

  @Override
  public void flush() {
    loop.callBack(log::sync);
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    // The name comes from the options, and the role from the log.
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // The log has held the founders since it was made.
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    // On disk the snapshot has already replaced them. MicroRaft drops its own right after this.
    loop.callBack(() -> RaftRing.skipThrough(raftLog.get(), index));
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    // A snapshot is one chunk, so none is ever left unfinished.
  }
}
