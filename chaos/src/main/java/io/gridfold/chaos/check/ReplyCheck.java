package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Event.Write;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Piece;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The checks that need no oracle: statuses, counts, windows, and replies against each other. */
final class ReplyCheck {
  private static final Set<Integer> ALWAYS_ALLOWED = Set.of(Call.NO_REPLY, 429, 503);

  private record Asked(Query query, long cut) {}

  private ReplyCheck() {}

  static void checkWrite(Write write, Verdict verdict) {
    Call call = write.call();
    if (ALWAYS_ALLOWED.contains(call.status())) {
      return;
    }
    boolean bad = write.badLine() > 0;
    boolean kept =
        (bad && !write.skip())
            ? call.status() == 400
                && Pattern.compile("\\b" + write.badLine() + "\\b").matcher(call.error()).find()
            : call.ok()
                && write.accepted() + write.expired() == write.sent()
                && write.earliestCut() <= call.cut()
                && write.rejected() == (bad ? 1 : 0);
    verdict.check(
        bad ? Promise.BAD_ROWS_ARE_NAMED : Promise.REPLIES_ARE_WELL_FORMED, kept, write::toString);
  }

  static void checkReads(List<Read> reads, Verdict verdict) {
    Map<Asked, Read> first = new HashMap<>();
    for (Read read : reads) {
      Call call = read.call();
      verdict.check(
          Promise.REPLIES_ARE_WELL_FORMED,
          call.ok()
              ? hasRightParts(read)
              : call.answered() || ALWAYS_ALLOWED.contains(call.status()),
          read::toString);
      if (call.ok() && !read.query().relative()) {
        Read other = first.putIfAbsent(new Asked(read.query(), call.cut()), read);
        if (other != null) {
          verdict.check(
              Promise.EQUAL_CUTS_GIVE_EQUAL_ANSWERS,
              Set.copyOf(other.parts()).equals(Set.copyOf(read.parts())),
              () -> read + " differs from " + other);
        }
      }
    }
  }

  private static boolean hasRightParts(Read read) {
    Query query = read.query();
    List<Part> parts = read.parts();
    if (query.kind() == Query.Kind.GRID) {
      return parts.stream().map(Part::cell).distinct().count() == parts.size()
          && parts.stream()
              .allMatch(
                  part -> part.summary().count() > 0 && part.cell() < query.cols() * query.rows());
    }
    if (query.kind() == Query.Kind.PIECE) {
      return parts.size() == Piece.patches(read.call().cut()).size();
    }
    if (parts.isEmpty()) {
      return false;
    }
    long shiftMs = query.relative() ? parts.getFirst().fromMs() - query.fromMs() : 0;
    List<List<Long>> expected = new ArrayList<>();
    for (long fromMs = query.fromMs(); ; fromMs += query.stepMs()) {
      long toMs =
          query.windowMs() == 0 ? query.toMs() : Math.min(fromMs + query.windowMs(), query.toMs());
      expected.add(List.of(fromMs + shiftMs, toMs + shiftMs));
      if (toMs == query.toMs() || fromMs + query.stepMs() >= query.toMs()) {
        break;
      }
    }
    return expected.equals(parts.stream().map(p -> List.of(p.fromMs(), p.toMs())).toList());
  }
}
