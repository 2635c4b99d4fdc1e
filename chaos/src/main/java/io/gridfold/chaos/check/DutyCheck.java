package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Delete;
import io.gridfold.chaos.history.Event.Duty;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Event.Request;
import io.gridfold.chaos.history.Event.Retain;
import io.gridfold.chaos.history.Event.Unsent;
import io.gridfold.chaos.history.Event.Write;
import io.gridfold.chaos.history.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Holds nodes to what they owed while the nemesis knew which faults were in force. */
final class DutyCheck {
  /** The promised five seconds, and half a second for the trip and the client's own scheduling. */
  static final long LIMIT_MICROS = 5_500_000;

  static final String FAILED_WRITES = "writes failed or were held back while they were owed";

  static final String OUTDATED_WRITES =
      "writes refused on a connection from before their dataset's deletion or longer retention";

  /** Failures that are closer together than this are not single ones. */
  private static final long APART_MICROS = 1_000_000;

  private DutyCheck() {}

  static void check(Duty duty, List<Request> all, List<Unsent> allUnsent, Verdict verdict) {
    List<Unsent> unsent =
        allUnsent.stream()
            .filter(each -> each.atMicros() >= duty.fromMicros())
            .filter(each -> each.atMicros() <= duty.toMicros())
            .toList();
    List<Request> requests =
        all.stream()
            .filter(request -> duty.nodes().contains(request.call().node()))
            .filter(request -> request.call().endMicros() >= duty.fromMicros())
            .filter(request -> request.call().startMicros() <= duty.toMicros())
            .toList();
    List<Request> begun =
        requests.stream()
            .filter(request -> request.call().startMicros() >= duty.fromMicros())
            .toList();
    switch (duty.owed()) {
      case ANSWER_QUERIES -> {
        begun.forEach(request -> checkAnswered(duty, request, verdict));
        unsent.stream()
            .filter(Unsent::wasQuery)
            .forEach(
                each -> verdict.check(Promise.QUERIES_GO_ON, false, () -> each + " under " + duty));
      }
      case TAKE_WRITES -> {
        checkWritesGoOn(duty, requests, verdict);
        checkFailuresEnd(duty, withoutOutdated(begun, all, verdict), unsent, verdict);
      }
      case REFUSE_ALL -> checkRefused(Promise.CUT_OFF_NODES_REFUSE, duty, begun, verdict);
      case WAIT_TO_JOIN -> checkRefused(Promise.ONE_CLUSTER_ANSWERS, duty, begun, verdict);
      case WAIT_FOR_NAME -> checkRefused(Promise.ONE_PROCESS_HAS_A_NAME, duty, begun, verdict);
      case SHED_WRITES -> begun.forEach(request -> checkShed(duty, request, verdict));
      case FIND_ROOM -> begun.forEach(request -> checkRoomFound(duty, request, verdict));
    }
  }

  /** An export may break when a node that feeds it dies, so it is not owed. */
  private static void checkAnswered(Duty duty, Request request, Verdict verdict) {
    if (request instanceof Read read
        && !read.query().kind().listsRows()
        && read.call().endMicros() <= duty.toMicros()) {
      verdict.check(Promise.QUERIES_GO_ON, read.call().answered(), evidence(duty, request));
    }
  }

  private static void checkWritesGoOn(Duty duty, List<Request> requests, Verdict verdict) {
    long[] acknowledged =
        requests.stream()
            .filter(request -> request instanceof Write && request.call().ok())
            .mapToLong(request -> Math.min(request.call().endMicros(), duty.toMicros()))
            .sorted()
            .toArray();
    for (int i = 0; i <= acknowledged.length; i++) {
      long from = i == 0 ? duty.fromMicros() : acknowledged[i - 1];
      long to = i == acknowledged.length ? duty.toMicros() : acknowledged[i];
      verdict.check(
          Promise.WRITES_GO_ON,
          to - from <= LIMIT_MICROS,
          () -> "no write was acknowledged from " + from + " to " + to + " us, under " + duty);
    }
  }

  /**
   * The API gives those a 503 in a sound cluster too, once on each connection. One is excused only
   * if its node then takes that very write, within five seconds.
   */
  private static List<Request> withoutOutdated(
      List<Request> some, List<Request> all, Verdict verdict) {
    var reopenedMicros = new HashMap<String, Long>();
    var shortestMs = new HashMap<String, Long>();
    for (Request request : all) {
      if (request instanceof Delete delete && !delete.call().refused()) {
        reopenedMicros.putIfAbsent(delete.dataset(), delete.call().startMicros());
      } else if (request instanceof Retain retain && !retain.call().refused()) {
        long keptMs = retain.retentionMs() == 0 ? Long.MAX_VALUE : retain.retentionMs();
        if (shortestMs.merge(retain.dataset(), keptMs, Math::min) < keptMs) {
          reopenedMicros.putIfAbsent(retain.dataset(), retain.call().startMicros());
        }
      }
    }
    var rest = new ArrayList<>(some);
    rest.removeIf(request ->
        request instanceof Write write
            && write.call().cameByOldConnection()
            && reopenedMicros.getOrDefault(write.batch().dataset(), Long.MAX_VALUE)
                < write.call().endMicros()
            && isThenTaken(write, all));
    verdict.count(OUTDATED_WRITES, some.size() - rest.size());
    return rest;
  }

  private static boolean isThenTaken(Write refused, List<Request> all) {
    return all.stream()
        .anyMatch(request ->
            request instanceof Write other
                && isServed(other.call())
                && other.call().startMicros() >= refused.call().endMicros()
                && other.call().endMicros() - refused.call().startMicros() <= LIMIT_MICROS
                && other.call().node().equals(refused.call().node())
                && other.batch().equals(refused.batch()));
  }

  private static boolean isServed(Call write) {
    return write.ok() || write.status() == 400;
  }

  /** A single write may fail, and so may those of a few seconds. */
  private static void checkFailuresEnd(
      Duty duty, List<Request> begun, List<Unsent> unsent, Verdict verdict) {
    long[] failed =
        LongStream.concat(
                Checker.only(Write.class, begun).stream()
                    .map(Write::call)
                    .filter(call -> !isServed(call))
                    .filter(call -> call.endMicros() <= duty.toMicros())
                    .mapToLong(Call::startMicros),
                unsent.stream().filter(Unsent::wasWrite).mapToLong(Unsent::atMicros))
            .sorted()
            .toArray();
    verdict.count(FAILED_WRITES, failed.length);
    int first = 0;
    for (int i = 0; i < failed.length; i++) {
      if (i + 1 == failed.length || failed[i + 1] - failed[i] > APART_MICROS) {
        long from = failed[first];
        long to = failed[i];
        int count = i + 1 - first;
        verdict.check(
            Promise.WRITES_GO_ON,
            to - from <= LIMIT_MICROS,
            () -> count + " writes failed from " + from + " to " + to + " us, under " + duty);
        first = i + 1;
      }
    }
  }

  private static void checkRefused(
      Promise promise, Duty duty, List<Request> requests, Verdict verdict) {
    for (Request request : requests) {
      Call call = request.call();
      if (call.endMicros() <= duty.toMicros()) {
        verdict.check(promise, !call.answered(), evidence(duty, request));
      }
      if (call.startMicros() + LIMIT_MICROS <= duty.toMicros()) {
        verdict.check(
            Promise.REFUSALS_TAKE_FIVE_SECONDS_AT_MOST,
            call.endMicros() - call.startMicros() <= LIMIT_MICROS,
            evidence(duty, request));
      }
    }
  }

  private static void checkShed(Duty duty, Request request, Verdict verdict) {
    Call call = request.call();
    if (request instanceof Write && call.status() != 400 && call.endMicros() <= duty.toMicros()) {
      verdict.check(Promise.FULL_DISKS_REFUSE_WRITES, blamesADisk(call), evidence(duty, request));
    }
  }

  private static void checkRoomFound(Duty duty, Request request, Verdict verdict) {
    if (request instanceof Write) {
      verdict.check(Promise.WRITES_GO_ON, !blamesADisk(request.call()), evidence(duty, request));
    }
  }

  private static boolean blamesADisk(Call call) {
    return call.status() == 429 && call.error().contains("disk");
  }

  private static Supplier<String> evidence(Duty duty, Request request) {
    return () ->
        (request instanceof Read read ? read.query().kind() + " " + read.query().dataset() : "")
            + " "
            + request.call()
            + " under "
            + duty;
  }
}
