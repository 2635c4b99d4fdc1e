package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Tally;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Boils streamed readings down to their tally and their beacons. Owned by the reading thread. */
final class Digest {

  private final Tally tally = new Tally();
  private final BitSet beacons = new BitSet();

  private boolean tagged;

  void begin(@Nullable String header) {
    tagged = Body.header(true).equals(header);
    if (!Body.header(tagged).equals(header)) {
      throw new IllegalArgumentException("an export began with " + header);
    }
  }

  /** Takes a line of CSV. No sensor that was sent needs quotes. */
  Row add(String line) {
    String[] fields = line.split(",", -1);
    if (fields.length != (tagged ? 7 : 5)) {
      throw new IllegalArgumentException("not a reading: " + line);
    }
    var row =
        new Row(
            Row.sensorNamed(fields[0]),
            Replies.millis(fields[1]),
            Math.toIntExact(scaled(fields[2], 7)),
            Math.toIntExact(scaled(fields[3], 7)),
            scaled(fields[4], 6),
            tagged ? Tags.parse(fields[5], fields[6]) : Tags.NONE);
    tally.add(row);
    if (row.isBeacon()) {
      beacons.set(Math.toIntExact(~row.sensor()));
    }
    return row;
  }

  Event.Read toEvent(Call call, Query query) {
    if (!call.ok()) {
      return new Event.Read(call, query, List.of(), List.of());
    }
    List<Integer> runs = new ArrayList<>();
    for (int from = beacons.nextSetBit(0); from >= 0; from = beacons.nextSetBit(runs.getLast())) {
      runs.add(from);
      runs.add(beacons.nextClearBit(from));
    }
    var part = new Part(query.fromMs(), query.toMs(), 0, tally.summary(true));
    return new Event.Read(call, query, List.of(part), runs);
  }

  private static long scaled(String decimal, int places) {
    return new BigDecimal(decimal).movePointRight(places).longValueExact();
  }
}
