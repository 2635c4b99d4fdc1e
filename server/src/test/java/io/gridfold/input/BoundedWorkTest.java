package io.gridfold.input;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a parser allocates grows no faster than its input. Each case stretches two places of a
 * sample, so that any product of two sizes shows. With {@code -Dcases=N} it tries more.
 */
class BoundedWorkTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int CASES = Integer.getInteger("cases", 1500);
  private static final int STRETCH_BYTES = 4096;

  /** Buffers that do not depend on the input. */
  private static final int FIXED_BYTES = 1 << 20;

  /** For each dataset. */
  private static final int MOST_BYTES_A_BYTE = 400;

  /** A bad row may have two bytes, but one request has a million at most. */
  private static final int BAD_ROW_BYTES = 4096;

  private static final String LONG_KEY = "k".repeat(250);
  private static final String ROW =
      "{<'x':1,>'sensor':'a<a>','time':'< >1767600000000<0>','lat':52.5<0>,'lon':13.4,'v':<[>1<]>}";

  private static final List<String> FILLERS =
      List.of(
          " ", "0", "a", ",", ";", "\n", "'", "\\", "#", "=", ".", "{", "[", "\u00e9", "\r", "-");

  /** The places to stretch are in angle brackets. Other cases stretch any piece, or a filler. */
  private record Sample(InputFormat format, String options, String text) {}

  private static final List<Sample> SAMPLES =
      List.of(
          new Sample(
              InputFormat.NDJSON, "", "<" + ROW.replaceAll("[<>]", "") + "\n>" + ROW + "\n<{}\n>"),
          new Sample(InputFormat.JSON, "", "[<{},><1,>" + ROW + "]"),
          new Sample(
              InputFormat.JSON,
              "rows=r",
              "{'time':'< >1767600000000','sensor':'a<a>','class':'< >car','lat':'<0>1','lon':1,<'lon':1,>"
                  + "'r':[<{},><{'v':1},>{'v':1,'x':[<1,>1]}]}<{'r':[{}]}>"),
          new Sample(
              InputFormat.JSON,
              "rows=r time=day,clock position=at",
              "{'r':[<{'v':1,'clock':'08:00Z'},>{}],'day':'2026-01-05< >x','at':'1,< >2','sensor':1}"),
          new Sample(
              InputFormat.JSON,
              "value=" + (LONG_KEY + ".").repeat(30) + "v",
              ("{'" + LONG_KEY + "':").repeat(30)
                  + "{<'unit':'N',><'v':1,>'v':1}"
                  + "}".repeat(30)),
          new Sample(
              InputFormat.GEOJSON,
              "",
              "{'features':[<{},>{'id':'a<a>','geometry':{'coordinates':[1,2<,3>]},"
                  + "'properties':{<'v':1,>'time':1767600000000,'v':1}}],<'crs':null,>'type':'x'}\n<{'id':1\n>"),
          new Sample(
              InputFormat.CSV,
              "",
              "<# title\n><'a\n>sensor,time,lat,lon,v<,><,x>< >\na<a>,1767600000000,1,2,3<,>\n<a\n><a,1767600000000,1,2,3\n>"),
          new Sample(
              InputFormat.CSV,
              "time=day,clock",
              "sensor;day;clock;lat;lon;v\n'a<\n><''>';2026-01-05<0>;08:00Z;1,5<0>;2;1.234\n<#\n><sensor;day;clock;lat;lon;v\n>"),
          new Sample(
              InputFormat.CSV,
              "columns=sensor,time,lat,lon,v,... separator=blank",
              "<title\n>a< > 1767600000000 1 2 3< 4>\n<b 1 1 1 1\n>"),
          new Sample(
              InputFormat.LINE,
              "",
              "<# a=1 1\n>cars<s>,id=a<,unit=N><\\ > lat=1,lon=2,<x=1,>s='<\n>',v=3<0> 1767600000000000000<0>\n<m v=1\n>"));

  private record Stretch(int at, String piece) {}

  private record Cost(long bytes, long badRows) {}

  @Test
  void allocationGrowsNoFasterThanTheInput() throws IOException {
    for (int seed = 0; seed < CASES; seed++) {
      var random = new Random(seed);
      Sample sample = SAMPLES.get(seed % SAMPLES.size());
      int datasets = random.nextInt(4) == 0 ? Destination.MOST : 1;
      InputOptions options = options(sample, datasets, random.nextBoolean());
      var stretches = new ArrayList<Stretch>();
      String text = unmarked(sample.text, stretches);
      List<Stretch> two = List.of(pick(text, stretches, random), pick(text, stretches, random));
      byte[] small = stretched(text, two, STRETCH_BYTES);
      byte[] large = stretched(text, two, 8 * STRETCH_BYTES);
      // Classes load in the first run.
      var _ = cost(sample.format, options, small);
      Cost few = cost(sample.format, options, small);
      Cost many = cost(sample.format, options, large);
      String story = "seed %d: %s took %s, and then %s".formatted(seed, two, few, many);
      long bytes = many.bytes - FIXED_BYTES - many.badRows * BAD_ROW_BYTES;
      assertTrue(bytes <= 64L * datasets * large.length + 24 * few.bytes, story);
      assertTrue(bytes <= (long) MOST_BYTES_A_BYTE * datasets * large.length, story);
    }
  }

  private static InputOptions options(Sample sample, int datasets, boolean zero) {
    var parameters = new HashMap<String, String>();
    for (String pair : ("value=v on_error=skip " + sample.options).strip().split(" ", -1)) {
      parameters.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
    }
    parameters.put("missing", zero ? "zero" : "skip");
    parameters.compute("value", (_, name) -> name + ("," + name).repeat(datasets - 1));
    Tags tags = Tags.parse("class:car");
    return InputOptions.ofRequest(
        parameters,
        IntStream.range(0, datasets)
            .mapToObj(at -> new Destination("d" + at, tags, Measurements.ALL))
            .toList());
  }

  private static String unmarked(String marked, List<Stretch> stretches) {
    var text = new StringBuilder();
    String[] pieces = marked.split("[<>]", -1);
    for (int at = 0; at < pieces.length; at++) {
      if (at % 2 == 0) {
        text.append(pieces[at]);
      } else {
        stretches.add(new Stretch(text.length(), pieces[at]));
      }
    }
    return text.toString();
  }

  private static Stretch pick(String text, List<Stretch> marked, Random random) {
    int at = random.nextInt(text.length());
    return switch (random.nextInt(6)) {
      case 0 -> new Stretch(at, FILLERS.get(random.nextInt(FILLERS.size())));
      case 1 ->
          new Stretch(at, text.substring(at, Math.min(text.length(), at + 1 + random.nextInt(40))));
      default -> marked.get(random.nextInt(marked.size()));
    };
  }

  private static byte[] stretched(String text, List<Stretch> stretches, int bytes) {
    var all = new StringBuilder(text);
    stretches.stream()
        .sorted((one, other) -> other.at - one.at)
        .forEach(one -> all.insert(one.at, one.piece.repeat(bytes / one.piece.length())));
    return Inputs.utf8(all.toString().replace('\'', '"'));
  }

  private static Cost cost(InputFormat format, InputOptions options, byte[] body)
      throws IOException {
    var badRows = new long[1];
    var batches = new Batches(format, options, 64, 1024, batch -> badRows[0] += batch.rejected());
    long before = THREADS.getCurrentThreadAllocatedBytes();
    try {
      Input.stream(
          format, options, body, new ByteArrayInputStream(body), () -> Inputs.NOW, batches);
    } catch (BadInputException _) {
      batches.handOn();
    }
    return new Cost(THREADS.getCurrentThreadAllocatedBytes() - before, badRows[0]);
  }
}
