package io.gridfold.consensus;

import io.gridfold.env.NodeId;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.report.RaftGroupMembers;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Converts members, entries and snapshots to MicroRaft's objects and back. */
final class RaftModels {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
  static final String GROUP_ID = "ledger";

  /** The operation of the entry that opens a term. */
  static final Object NEW_TERM = "new term";

  private record Endpoint(NodeId node) implements RaftEndpoint {
    @Override
    public Object getId() {
      return node;
    }
  }

  private RaftModels() {}

  static RaftEndpoint endpoint(NodeId node) {
    return new Endpoint(node);
  }

  /** False for the {@link Phantoms}. */
  static boolean isNode(RaftEndpoint endpoint) {
    return endpoint instanceof Endpoint;
  }

  static NodeId node(RaftEndpoint endpoint) {
    return (NodeId) endpoint.getId();
  }

  static Position position(BaseLogEntry entry) {
    return new Position(entry.getTerm(), entry.getIndex());
  }

  static Group group(RaftGroupMembers members) {
    return group(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
  }

  static Group group(RaftGroupMembersView view) {
    return group(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
  }

  private static Group group(
      long index, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    return new Group(
        index,
        nodes(voters.stream()),
        nodes(members.stream().filter(member -> !voters.contains(member))),
        Phantoms.among(members) instanceof Phantoms.Endpoint phantom ? phantom.step() : null);
  }

  private static List<NodeId> nodes(Stream<RaftEndpoint> endpoints) {
    return endpoints.filter(RaftModels::isNode).map(RaftModels::node).sorted().toList();
  }

  static RaftGroupMembersView view(Group group) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(group.index())
        .setMembers(members(group))
        .setVotingMembers(voters(group))
        .build();
  }

  /**
   * The operation that sets the members. It never reads as a removal, because MicroRaft ends a
   * member that replays its own removal, even if it has been invited again since.
   */
  static UpdateRaftGroupMembersOp change(Group group) {
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(members(group))
        .setVotingMembers(voters(group))
        .setEndpoint(endpoint(group.voters().getFirst()))
        .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
        .build();
  }

  /** The size of an entry's command, if it has one. */
  static int bytes(LogEntry entry) {
    return entry.getOperation() instanceof byte[] command ? command.length : 0;
  }

  static RaftEntry entry(LogEntry entry) {
    Object operation = entry.getOperation();
    return new RaftEntry(
        entry.getTerm(),
        entry.getIndex(),
        operation instanceof byte[] command ? command : null,
        operation instanceof UpdateRaftGroupMembersOp change
            ? group(entry.getIndex(), change.getMembers(), change.getVotingMembers())
            : null);
  }

  static LogEntry logEntry(RaftEntry entry) {
    Object operation = NEW_TERM;
    if (entry.command() != null) {
      operation = entry.command();
    } else if (entry.group() != null) {
      operation = change(entry.group());
    }
    return FACTORY
        .createLogEntryBuilder()
        .setTerm(entry.term())
        .setIndex(entry.index())
        .setOperation(operation)
        .build();
  }

  /** A snapshot is always one chunk. */
  static SnapshotChunk chunk(Snapshot snapshot) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setTerm(snapshot.at().term())
        .setIndex(snapshot.at().index())
        .setOperation(snapshot.state())
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(view(snapshot.group()))
        .build();
  }

  static Snapshot snapshot(SnapshotChunk chunk) {
    return new Snapshot(
        position(chunk),
        group(chunk.getGroupMembersView()),
        chunk.getOperation() instanceof SnapshotWriter.Unencoded own
            ? own.bytes()
            : (byte[]) chunk.getOperation());
  }

  private static List<RaftEndpoint> members(Group group) {
    return endpoints(group.members(), Phantoms.all(group));
  }

  private static List<RaftEndpoint> voters(Group group) {
    return endpoints(group.voters(), Phantoms.voting(group));
  }

  private static List<RaftEndpoint> endpoints(
      List<NodeId> nodes, Stream<Phantoms.Endpoint> phantoms) {
    return Stream.<RaftEndpoint>concat(nodes.stream().map(RaftModels::endpoint), phantoms).toList();
  }
}
