package io.gridfold.identity;

import io.gridfold.consensus.Group;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.peer.Reply;
import java.util.List;

/** What processes tell each other about themselves. A cluster's id is 0 while it is not known. */
public sealed interface IdentityMessage extends Message {
  /** Asks a node whether it knows of a cluster, before one is founded. */
  record AskCluster(long call) implements IdentityMessage {}

  /** Answers {@link AskCluster}. */
  record TellCluster(long call, NodeId node, boolean knowsOne, List<NodeId> founders)
      implements IdentityMessage, Reply {}

  /**
   * Takes the place of a {@link TellCluster} that says no, from a founder or a node that has
   * served.
   *
   * @param servedId the cluster that the sender's voucher names
   */
  record TellEmpty(long call, NodeId node, List<NodeId> founders, long servedId)
      implements IdentityMessage, Reply {}

  /** Where a process said, so long ago, that it can be dialled. */
  record Sighting(NodeId node, String address, long ageNanos) {}

  /** Where the sender is, and where it has lately heard the wanted nodes to be. */
  record Whereabouts(
      long clusterId, List<Sighting> sightings, List<NodeId> wanted, boolean wantsReply)
      implements IdentityMessage {}

  /** Asks one of several processes of a name for a sign of life. */
  record WhoAreYou(long round, long clusterId) implements IdentityMessage {}

  /**
   * Answers {@link WhoAreYou}.
   *
   * @param incarnation the cut that registered it, or 0
   * @param waiting some node has lately told it that its name is in use
   */
  record ThisIs(
      long round,
      long clusterId,
      long incarnation,
      long startedMillis,
      boolean waiting,
      String address)
      implements IdentityMessage {}

  /** Tells two processes of one name which of them has it. */
  record NameInUse(NodeId name, long holderProcess, ThisIs holder, ThisIs other)
      implements IdentityMessage {}

  /**
   * Comes before any of Raft's messages between two processes.
   *
   * @param chain the furthest that the sender or its folder has followed the ledger
   * @param stored the newest start of each name that the sender has on its disk
   * @param wantsReply the sender does not yet take the receiver's messages
   */
  record Greeting(long clusterId, Chain chain, Start start, List<Start> stored, boolean wantsReply)
      implements IdentityMessage {}

  /**
   * The greeting of a node that has only its folder to go by.
   *
   * @param incarnation the cut at which that folder's ledger has last registered the receiver, or 0
   * @param process the receiver's process that it registered there. If that ledger has five members
   *     and has moved without the receiver, it is 0, and the cut is the ledger's last
   * @param group the newest members that it knows to be committed
   */
  record FolderGreeting(Greeting greeting, long incarnation, long process, Group group)
      implements IdentityMessage {}
}
