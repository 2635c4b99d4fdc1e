package io.gridfold.intake.gateway;

import io.gridfold.admission.Flow;
import io.gridfold.admission.WriteMemory;
import io.gridfold.env.FadingMean;
import io.gridfold.env.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The writes that a gateway has admitted and not yet answered. Only memory bounds them, so an
 * election costs no write, until a stream's writer says that their flow is overloaded. It then
 * keeps only as many as it acknowledged in the last second, so that each is answered in time. The
 * writers alone set the rate. Owned by the main loop.
 */
final class AdmittedWrites {
  /** Shorter than clients' usual time-outs, since a write that is sent again is stored twice. */
  private static final long QUEUE_NANOS = Tuning.SECONDS;

  /** Whether a flow takes a write, and if not, why. */
  enum Room {
    ENOUGH,
    /** The cluster stores the flow more slowly than it comes. */
    OVERLOADED,
    /** Writes have piled up because none is being confirmed. */
    STALLED
  }

  private static final class Account {
    final WriteMemory.Share memory;

    /** The bytes acknowledged in the time that its queue may take. */
    final FadingMean earnedBytes;

    long earnedAtNanos;
    long overloadedAtNanos;
    boolean overloaded;

    Account(WriteMemory.Share memory, long queueNanos, long nowNanos) {
      earnedBytes = new FadingMean((double) queueNanos);
      this.memory = memory;
      earnedAtNanos = nowNanos;
    }

    void earn(long bytes, long nowNanos) {
      earnedBytes.add(0, (double) (nowNanos - earnedAtNanos));
      earnedBytes.set(earnedBytes.get() + (double) bytes);
      earnedAtNanos = nowNanos;
    }
  }

  private record Admitted(Write write, Account account, long countedBytes) {}

  private final WriteMemory memory;
  private final Map<Flow, Account> accounts = new HashMap<>();
  private final Set<Admitted> admitted = new LinkedHashSet<>();

  /** Any thread that holds a write's future may run its callbacks. */
  private final Queue<Admitted> answered = new ConcurrentLinkedQueue<>();

  private final Set<String> overloadedDatasets = ConcurrentHashMap.newKeySet();

  /** When a write of any flow was last acknowledged, or the first came after a lull. */
  private long earnedAtNanos;

  AdmittedWrites(WriteMemory memory) {
    this.memory = memory;
  }

  /** Admits all of a request's writes, or none. Any size fits while there is no other request. */
  Room admit(List<Write> request, long nowNanos) {
    long bytes = 0;
    for (Write write : request) {
      bytes += write.bytes();
    }
    for (Write write : request) {
      Account account = accountOf(write.flow(), nowNanos);
      Room room = room(account, nowNanos);
      if (room == Room.ENOUGH && !account.memory.stageHasRoomFor(bytes, write.flow())) {
        room = nowNanos - earnedAtNanos < QUEUE_NANOS ? Room.OVERLOADED : Room.STALLED;
      }
      if (room != Room.ENOUGH) {
        publish(write.flow(), account, nowNanos);
        return room;
      }
    }
    earnedAtNanos = admitted.isEmpty() ? nowNanos : earnedAtNanos;
    for (Write write : request) {
      Account account = accountOf(write.flow(), nowNanos);
      if (account.memory.isEmpty()) {
        account.earn(0, nowNanos);
      }
      // Together they count as one write of their size does, and so leave room for others.
      long counted = request.size() == 1 ? bytes : write.bytes() * memory.counted(bytes) / bytes;
      account.memory.add(counted);
      var one = new Admitted(write, account, counted);
      admitted.add(one);
      var _ = write.done().whenComplete((_, _) -> answered.add(one));
      publish(write.flow(), account, nowNanos);
    }
    return Room.ENOUGH;
  }

  private Account accountOf(Flow flow, long nowNanos) {
    return accounts.computeIfAbsent(
        flow, _ -> new Account(memory.newGatewayShare(), queueNanos(flow), nowNanos));
  }

  /** Takes what a writer has said of a flow. Writers differ, so one word does not clear it. */
  void onLoad(Flow flow, boolean overloaded, long nowNanos) {
    if (accounts.get(flow) instanceof Account account) {
      account.overloadedAtNanos = overloaded ? nowNanos : account.overloadedAtNanos;
      account.overloaded =
          overloaded
              || (account.overloaded && nowNanos - account.overloadedAtNanos < QUEUE_NANOS / 2);
    }
  }

  /** Whether its flow is overloaded, and it has waited half as long again as it should have. */
  boolean hasWaitedTooLong(Write write, long nowNanos) {
    long waitedNanos = nowNanos - write.deadlineNanos() + Tuning.REQUEST_NANOS;
    return waitedNanos > queueNanos(write.flow()) * 3 / 2
        && accounts.get(write.flow()) instanceof Account account
        && account.overloaded;
  }

  /** Senders of old rows wait for longer, and the order of their rows is worth more than haste. */
  private static long queueNanos(Flow flow) {
    return flow.urgency().isRecent() ? QUEUE_NANOS : 2 * QUEUE_NANOS;
  }

  /** Whether even a live write to the dataset would be refused as overload. Any thread may ask. */
  boolean isOverloaded(String dataset) {
    return overloadedDatasets.contains(dataset);
  }

  /** Whether it has forgotten every flow. */
  boolean isEmpty() {
    return accounts.isEmpty();
  }

  /** Gives the writes that are past their deadline, and forgets the flows that have gone quiet. */
  List<Write> sweep(long nowNanos) {
    accounts.forEach((flow, account) -> publish(flow, account, nowNanos));
    accounts
        .values()
        .removeIf(one -> one.memory.isEmpty() && nowNanos - one.earnedAtNanos > QUEUE_NANOS);
    var overdue = new ArrayList<Write>();
    for (Admitted one : admitted) {
      if (nowNanos - one.write.deadlineNanos() < 0) {
        break;
      }
      overdue.add(one.write);
    }
    return overdue;
  }

  /** Gives back what the answered writes held. */
  void settle(long nowNanos) {
    for (Admitted one; (one = answered.poll()) != null; ) {
      admitted.remove(one);
      Account account = one.account;
      account.memory.add(-one.countedBytes);
      if (!one.write.done().isCompletedExceptionally()) {
        account.earn(one.write.bytes(), nowNanos);
        earnedAtNanos = nowNanos;
      }
      publish(one.write.flow(), account, nowNanos);
    }
  }

  private void publish(Flow flow, Account account, long nowNanos) {
    if (flow.isLive() && room(account, nowNanos) == Room.OVERLOADED) {
      overloadedDatasets.add(flow.dataset());
    } else if (flow.isLive()) {
      overloadedDatasets.remove(flow.dataset());
    }
  }

  private static Room room(Account account, long nowNanos) {
    if (account.memory.hasRoom()) {
      boolean spent = account.overloaded && account.memory.bytes() > account.earnedBytes.get();
      return spent ? Room.OVERLOADED : Room.ENOUGH;
    }
    boolean flowing = nowNanos - account.earnedAtNanos < QUEUE_NANOS;
    return account.overloaded || flowing ? Room.OVERLOADED : Room.STALLED;
  }
}
