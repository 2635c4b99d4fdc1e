package io.gridfold.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Takes the CPU time of reading and writing. Run its main with the module's test class path, and
 * perhaps the rows in a request.
 */
final class InputBenchmark {
  private static final int BODIES = 64;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final long[] TENS = LongStream.iterate(1, ten -> 10 * ten).limit(8).toArray();

  /** A row has the sensor, time, lat, lon, value and epoch milliseconds as its arguments. */
  private record Feed(String name, InputFormat format, String options, String whole, String row) {
    String print(Rows rows) {
      var printed = new StringJoiner(whole.contains("[") ? "," : "\n");
      String[] lines =
          new String(CsvExport.page(rows, Tags.NONE), UTF_8).lines().toArray(String[]::new);
      for (int at = 0; at < lines.length; at++) {
        printed.add(
            row.formatted((Object[]) (lines[at] + "," + rows.timeMillis()[at]).split(",", -1)));
      }
      return whole.formatted(printed).replace('\'', '"');
    }
  }

  private static final String PATHS =
      "sensor=car.id time=car.time lat=car.at.lat lon=car.at.lon value=car.speed";
  private static final String NESTED =
      "{'car':{'id':'%s','time':'%s','at':{'lat':%s,'lon':%s},'speed':%s}}";
  private static final String LINE = "cars,sensor=%s lat=%3$s,lon=%4$s,speed=%5$s %6$s000000";
  private static final String POINT =
      "{'type':'Feature','id':'%s','geometry':{'type':'Point','coordinates':[%4$s,%3$s]},"
          + "'properties':{'time':'%2$s','value':%5$s}}";
  private static final List<Feed> FEEDS =
      List.of(
          new Feed("line", InputFormat.LINE, "precision=ns", "%s", LINE),
          new Feed(
              "line, escapes",
              InputFormat.LINE,
              "precision=ns",
              "%s",
              LINE.replace("=%s", "=my\\ %s")),
          new Feed("nested ndjson", InputFormat.NDJSON, PATHS, "%s", NESTED),
          new Feed("nested, rows=", InputFormat.JSON, PATHS + " rows=all", "{'all':[%s]}", NESTED),
          new Feed(
              "shared time",
              InputFormat.JSON,
              "rows=all",
              "{'all':[%s],'time':1767600000000}",
              "{'sensor':'%s','lat':%3$s,'lon':%4$s,'value':%5$s}"),
          new Feed("geojson", InputFormat.GEOJSON, "sensor=id", "{'features':[%s]}", POINT),
          new Feed(
              "geojson, escapes",
              InputFormat.GEOJSON,
              "sensor=id",
              "{'features':[%s]}",
              POINT.replace("'%s", "'\\/%s")),
          new Feed(
              "csv, columns=",
              InputFormat.CSV,
              "columns=sensor,time,lat,lon,value",
              "%s",
              "%s,%6$s,%3$s,%4$s,%5$s"),
          new Feed(
              "csv, unread cells",
              InputFormat.CSV,
              "value=v",
              "sensor,time,lat,lon,v,state,heading,\n%s",
              "%s,%s,%s,%s,%s,ok,W,"),
          new Feed(
              "csv, not ASCII",
              InputFormat.CSV,
              "value=v",
              "sensor,time,lat,lon,v,state\n%s",
              "é%s,%s,%s,%s,%s,ok"),
          new Feed(
              "csv, position=",
              InputFormat.CSV,
              "position=at",
              "sensor,time,at,value\n%s",
              "%s,%s,'%s,%s',%s"),
          new Feed(
              "csv, joined time",
              InputFormat.CSV,
              "time=day,hour",
              "sensor,day,hour,lat,lon,value\n%s",
              "%s,%2$.10s,00:00:07.250Z,%3$s,%4$s,%5$s"));

  private interface Job {
    int run(int body) throws Exception;
  }

  private InputBenchmark() {}

  public static void main(String[] args) throws Exception {
    for (String count : args.length == 0 ? new String[] {"1000", "16", "1"} : args) {
      int size = Integer.parseInt(count);
      var random = new Random(size);
      Rows[] rows = new Rows[BODIES];
      Arrays.setAll(rows, _ -> cars(random, size));
      byte[][] csv =
          each(
              rows,
              some ->
                  new String(CsvExport.header(Tags.NONE), UTF_8)
                      + new String(CsvExport.page(some, Tags.NONE), UTF_8));
      byte[][] lines = each(rows, some -> json(some, "\n"));
      byte[][] arrays = each(rows, some -> "[" + json(some, ",") + "]");
      time("csv", size, body -> parse(InputFormat.CSV, csv[body]));
      time("csv, streamed", size, body -> stream(csv[body], size));
      time("csv, JDK parsers", size, body -> plain(csv[body], size));
      time("csv, own scanner", size, body -> new ByteScanner(csv[body]).read(size));
      time("ndjson", size, body -> parse(InputFormat.NDJSON, lines[body]));
      time("json", size, body -> parse(InputFormat.JSON, arrays[body]));
      for (Feed feed : FEEDS) {
        byte[][] bodies = each(rows, feed::print);
        InputOptions options = Inputs.options(feed.options.split(" "));
        time(
            feed.name,
            size,
            body -> Input.parse(feed.format, options, bodies[body], Inputs.NOW).rows().size());
      }
      time("csv export", size, body -> CsvExport.page(rows[body], Tags.NONE).length);
    }
  }

  private static void time(String name, int size, Job job) throws Exception {
    double[] nanos = new double[9];
    long work = 0;
    for (int pass = 0; pass < nanos.length; pass++) {
      long start = THREADS.getCurrentThreadCpuTime();
      int calls = 0;
      while (calls % BODIES != 0 || THREADS.getCurrentThreadCpuTime() - start < 200_000_000) {
        work += job.run(calls++ % BODIES);
      }
      nanos[pass] = (double) (THREADS.getCurrentThreadCpuTime() - start) / calls;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%-17s %4d rows: median %8.2f us a request, %5.0f ns a row; best %5.0f (%d)%n",
        name, size, nanos[4] / 1000, nanos[4] / size, nanos[0] / size, work % 10);
  }

  private static int parse(InputFormat format, byte[] body) {
    return Input.parse(format, InputOptions.DEFAULTS, body, Inputs.NOW).rows().size();
  }

  private static int stream(byte[] body, int size) throws Exception {
    int[] rows = {0};
    var in = new ByteArrayInputStream(body);
    Input.stream(
        InputFormat.CSV,
        InputOptions.DEFAULTS,
        in,
        () -> Inputs.NOW,
        size + 1,
        batch -> rows[0] += batch.rows().size());
    return rows[0];
  }

  /** The rival: a string for each cell, BigDecimal and java.time, with no checks. */
  private static int plain(byte[] body, int size) {
    var rows = new RowsBuilder(size);
    for (var row : CsvReader.builder().ofNamedCsvRecord(new String(body, UTF_8))) {
      rows.add(
          row.getField("sensor"),
          OffsetDateTime.parse(row.getField("time")).toInstant().toEpochMilli(),
          (int) scaled(row.getField("lat"), 7),
          (int) scaled(row.getField("lon"), 7),
          scaled(row.getField("value"), 6));
    }
    return rows.size();
  }

  private static long scaled(String text, int scale) {
    return new BigDecimal(text)
        .movePointRight(scale)
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValue();
  }

  /**
   * The other rival: one pass over the bytes, for unquoted rows of one spelling, with no checks.
   */
  private static final class ByteScanner {
    private final byte[] body;
    private int at = CsvExport.header(Tags.NONE).length;

    ByteScanner(byte[] body) {
      this.body = body;
    }

    int read(int size) {
      var rows = new RowsBuilder(size);
      while (at < body.length) {
        int sensor = at;
        while (body[at] != ',') {
          at++;
        }
        int length = at++ - sensor;
        long day = LocalDate.of(digits(4), digits(2), digits(2)).toEpochDay();
        long time = (((day * 24 + digits(2)) * 60 + digits(2)) * 60 + digits(2)) * 1000 + digits(3);
        at++;
        rows.add(body, sensor, length, time, (int) decimal(7), (int) decimal(7), decimal(6));
      }
      return rows.size();
    }

    private int digits(int count) {
      int number = 0;
      for (int i = 0; i < count; i++) {
        number = 10 * number + body[at + i] - '0';
      }
      at += count + 1;
      return number;
    }

    private long decimal(int scale) {
      int sign = body[at] == '-' ? 1 : 0;
      long number = 0;
      int left = scale;
      for (at += sign; body[at] >= '0'; at++) {
        number = 10 * number + body[at] - '0';
      }
      if (body[at] == '.') {
        for (at++; body[at] >= '0'; at++, left--) {
          number = 10 * number + body[at] - '0';
        }
      }
      at++;
      return (1 - 2 * sign) * number * TENS[left];
    }
  }

  private static Rows cars(Random random, int size) {
    var rows = new RowsBuilder(size);
    for (int row = 0; row < size; row++) {
      rows.add(
          "WVW" + random.nextLong(10_000_000_000_000L, 100_000_000_000_000L),
          Inputs.NOW - random.nextInt(60_000),
          random.nextInt(-600_000_000, 600_000_000),
          random.nextInt(-1_800_000_000, 1_800_000_000),
          100_000L * random.nextInt(1300));
    }
    return rows.build();
  }

  private static String json(Rows rows, String separator) {
    String[] objects =
        new String(CsvExport.page(rows, Tags.NONE), UTF_8).lines().toArray(String[]::new);
    Arrays.setAll(
        objects,
        row ->
            "{\"sensor\":\"%s\",\"time\":\"%s\",\"lat\":%s,\"lon\":%s,\"value\":%s}"
                .formatted((Object[]) objects[row].split(",", -1)));
    return String.join(separator, objects);
  }

  private static byte[][] each(Rows[] rows, Function<Rows, String> text) {
    return Arrays.stream(rows).map(text).map(Inputs::utf8).toArray(byte[][]::new);
  }
}
