package io.gridfold.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.gridfold.chaos.fleet.Batch;
import java.util.List;
import java.util.Map;

/** One line of a record. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** An event that is a request. */
  sealed interface Request extends Event {
    Call call();
  }

  /**
   * The first line.
   *
   * @param startedMs the wall clock when the run's own clock read 0
   * @param skewMs the most that a node's clock is ever off
   */
  record Start(int format, long seed, long startedMs, long skewMs) implements Event {}

  /**
   * One attempt to write a batch.
   *
   * @param sent the good rows in the body: the batch's, and repeats of acknowledged ones
   * @param badLine the line of the body's one bad row, or 0
   * @param skip whether the bad row was to be skipped
   * @param earliestCut the lowest cut that the reply allows the rows to be in
   */
  record Write(
      Call call,
      Batch batch,
      int sent,
      int badLine,
      boolean skip,
      long accepted,
      long rejected,
      long expired,
      long earliestCut)
      implements Request {}

  /**
   * A query, an export, one event of a watch, or one dataset of a backup.
   *
   * @param beacons the batches whose beacons were listed, as pairs of a first id and an end
   */
  record Read(Call call, Query query, List<Part> parts, List<Integer> beacons) implements Request {}

  /** A dataset's retention, and the time before which its readings do not count. */
  record Kept(long retentionMs, long horizonMs) {}

  /** The list of datasets. */
  record Listing(Call call, Map<String, Kept> datasets) implements Request {}

  /** One attempt to set a dataset's retention, where 0 turns it off. */
  record Retain(Call call, String dataset, long retentionMs) implements Request {}

  /** One attempt to delete a dataset. */
  record Delete(Call call, String dataset) implements Request {}

  /** One attempt to take a backup. What it holds is recorded as reads, if it is restored. */
  record Backup(Call call) implements Request {}

  /** One attempt to drain a node, or to cancel that. */
  record Drain(Call call, String node) implements Request {}

  /**
   * The cluster that a node's replies name from now on.
   *
   * @param id empty if it answered and named none
   */
  record ClusterNamed(long atMicros, String node, String id) implements Event {}

  /** A request that was due, and was left out because too many of its kind waited on every node. */
  record Unsent(long atMicros, String kind) implements Event {
    /** Whether it is one of the dashboards' queries, of which many may wait. */
    public boolean wasQuery() {
      return kind.endsWith("query") || kind.equals("frame");
    }

    public boolean wasWrite() {
      return kind.startsWith("write ");
    }
  }

  /** One attempt to write a row with this number for each of some drivers, who may be erased. */
  record ErasableWrite(Call call, int number, List<Integer> drivers, int erased, long earliestCut)
      implements Event {}

  /** An export of those rows, with each driver's numbers. */
  record ErasableRead(Call call, Map<Integer, List<Integer>> values) implements Event {}

  /** A driver's erasure after the run. A cut that it has not had is the highest number. */
  record Erasure(int driver, long cut, long dropCut, long liftedCut) implements Event {}

  /** A step of the nemesis. */
  record Fault(long atMicros, String text) implements Event {}

  /** Every node is ready and every tile is healthy again, so long after a fault ended. */
  record Healed(long atMicros, String fault, long tookMicros) implements Event {}

  /** What some nodes owed their clients for a while, given the faults that were in force. */
  record Duty(Owed owed, List<String> nodes, long fromMicros, long toMicros, String fault)
      implements Event {}

  /** The kinds of duty. */
  enum Owed {
    ANSWER_QUERIES,
    TAKE_WRITES,
    REFUSE_ALL,
    WAIT_TO_JOIN,
    WAIT_FOR_NAME,
    SHED_WRITES,
    FIND_ROOM
  }

  /** What the status page said, to show which mechanisms ran. */
  record Sample(
      long atMicros, String leader, int newestTile, int moving, int givenUp, long sealedRows)
      implements Event {}

  /**
   * What one node's metrics said.
   *
   * @param startedMs when its process started, and so when the counts were 0
   */
  record Counters(long atMicros, String node, long startedMs, Map<Mechanism, Long> counts)
      implements Event {}

  /** A broken promise that was plain on the spot, such as a node that never came back. */
  record Incident(long atMicros, Promise promise, String text) implements Event {}

  /** The last line, after the read-back. */
  record End(long loadEndedMicros) implements Event {}
}
