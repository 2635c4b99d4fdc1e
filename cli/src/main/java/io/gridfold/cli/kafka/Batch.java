package io.gridfold.cli.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The offsets and the leader epoch of one batch in a log.
 *
 * @param isHidden whether it is a transaction's marker, or Kafka names its transaction as aborted
 */
record Batch(long from, long until, int epoch, boolean isHidden) {
  static List<Batch> allOf(PartitionData fetched) {
    var aborted = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    if (fetched.abortedTransactions() != null) {
      aborted.addAll(fetched.abortedTransactions());
    }
    var abortingProducers = new HashSet<Long>();
    var batches = new ArrayList<Batch>();
    for (var batch : FetchResponse.recordsOrFail(fetched).batches()) {
      while (!aborted.isEmpty() && aborted.element().firstOffset() < batch.nextOffset()) {
        abortingProducers.add(aborted.remove().producerId());
      }
      if (batch.isControlBatch()) {
        abortingProducers.remove(batch.producerId());
      }
      boolean isHidden =
          batch.isControlBatch()
              || (batch.isTransactional() && abortingProducers.contains(batch.producerId()));
      batches.add(
          new Batch(
              batch.baseOffset(), batch.nextOffset(), batch.partitionLeaderEpoch(), isHidden));
    }
    return batches;
  }
}
