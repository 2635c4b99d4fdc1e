package io.gridfold.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Text;
import io.gridfold.bench.workload.Values;
import java.nio.ByteBuffer;
import java.time.LocalDate;

/** Writes batches as CSV with RFC 3339 times. One thread owns it. */
final class Csv {
  private static final byte[] HEADER = "sensor,time,lat,lon,value".getBytes(US_ASCII);
  private static final byte[] TAGS = ",heading,class".getBytes(US_ASCII);
  private static final byte[] CAR = ",car".getBytes(US_ASCII);
  private static final byte[] TRUCK = ",truck".getBytes(US_ASCII);
  private static final int DAY_MILLIS = 86_400_000;

  private final Text text = new Text();
  private long day = -1;
  private byte[] date = {};

  /** The bytes hold until the next call. */
  ByteBuffer format(Batch batch) {
    text.clear();
    text.put(HEADER);
    boolean tagged = batch.world().hasTags();
    if (tagged) {
      text.put(TAGS);
    }
    text.put('\n');
    Values values = batch.world().settings().values();
    batch.forEach(reading -> row(reading, values, tagged));
    return text.bytes();
  }

  private void row(Reading reading, Values values, boolean tagged) {
    text.id(reading.sensor()).put(',');
    time(reading.timeMillis());
    degrees(reading.latE7());
    degrees(reading.lonE7());
    text.number(reading.valueE6() / 1_000_000);
    if (values.decimals() > 0) {
      text.put('.').digits(reading.valueE6() / values.unitE6(), values.decimals());
    }
    if (tagged) {
      text.put(',').number(reading.heading()).put(reading.isTruck() ? TRUCK : CAR);
    }
    text.put('\n');
  }

  private void time(long timeMillis) {
    if (timeMillis / DAY_MILLIS != day) {
      day = timeMillis / DAY_MILLIS;
      date = (LocalDate.ofEpochDay(day) + "T").getBytes(US_ASCII);
    }
    int millis = (int) (timeMillis % DAY_MILLIS);
    text.put(date).digits(millis / 3_600_000, 2).put(':').digits(millis / 60_000 % 60, 2).put(':');
    text.digits(millis / 1_000 % 60, 2).put('.').digits(millis, 3).put('Z').put(',');
  }

  private void degrees(int e7) {
    if (e7 < 0) {
      text.put('-');
    }
    text.number(Math.abs(e7) / 10_000_000).put('.').digits(Math.abs(e7), 7).put(',');
  }
}
