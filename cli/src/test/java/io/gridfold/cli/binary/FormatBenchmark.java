package io.gridfold.cli.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DynamicMessage;
import com.sun.management.OperatingSystemMXBean;
import io.gridfold.input.Input;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import org.apache.avro.io.EncoderFactory;

/**
 * Prints the CPU time that a reading takes in each format, as a Kafka record and in a large file.
 * Run it in the folder cli, with target/test-classes and target/lib/* as the class path.
 */
final class FormatBenchmark {
  private static final int ROWS = 500_000;
  private static final long NOW = Records.NOW_MILLIS;

  private record Car(String vin, long millis, float lat, float lon, double speed) {}

  private FormatBenchmark() {}

  public static void main(String[] args) throws Exception {
    var random = new Random();
    var json = new ArrayList<byte[]>();
    var avro = new ArrayList<byte[]>();
    var protobuf = new ArrayList<byte[]>();
    var feed = new ByteArrayOutputStream();
    var entities = new ArrayList<String>();
    for (int n = 0; n < ROWS; n++) {
      var car =
          new Car(
              "car-" + random.nextInt(100_000),
              NOW + n,
              52 + random.nextFloat(),
              13 + random.nextFloat(),
              random.nextInt(1300) / 10.0);
      json.add(json(car).getBytes(UTF_8));
      avro.add(avro(car));
      protobuf.add(protobuf(car));
      feed.write(entity(car));
      entities.add(jsonEntity(car));
    }
    InputOptions cars = Records.options("sensor=vin time=ts value=speed", Tags.NONE);
    InputOptions buses = Records.options(Records.BUSES, Tags.NONE);
    BinaryInput ofAvro = BinaryFormat.avro(Records.file("car.avsc")).input(cars);
    BinaryInput ofCars = BinaryFormat.protobuf(Records.file("fleet.desc"), "fleet.Car").input(cars);
    String message = "transit_realtime.FeedMessage";
    BinaryInput ofFeed = BinaryFormat.protobuf(Records.file("transit.desc"), message).input(buses);
    var type = DescriptorSet.find(Records.file("transit.desc"), message);
    byte[] file = feed.toByteArray();
    byte[] text = ("{\"entity\":[" + String.join(",", entities) + "]}").getBytes(UTF_8);

    var cases = new LinkedHashMap<String, Callable<Integer>>();
    cases.put(
        "JSON records",
        () -> sum(json, one -> Input.parse(InputFormat.NDJSON, cars, one, NOW).rows().size()));
    cases.put(
        "Avro records", () -> sum(avro, one -> ofAvro.parse(one, Origin.NONE, NOW).rows().size()));
    cases.put(
        "Protobuf records",
        () -> sum(protobuf, one -> ofCars.parse(one, Origin.NONE, NOW).rows().size()));
    cases.put(
        "JSON file",
        () -> {
          int[] rows = {0};
          Input.stream(
              InputFormat.JSON,
              buses,
              new ByteArrayInputStream(text),
              () -> NOW,
              10_000,
              batch -> rows[0] += batch.rows().size());
          return rows[0];
        });
    cases.put(
        "Protobuf file",
        () -> {
          int[] rows = {0};
          ofFeed.stream(
              new ByteArrayInputStream(file),
              () -> NOW,
              10_000,
              batch -> rows[0] += batch.rows().size());
          return rows[0];
        });
    cases.put(
        "DynamicMessage alone",
        () ->
            DynamicMessage.newBuilder(type)
                .mergeFrom(file)
                .getRepeatedFieldCount(type.findFieldByName("entity")));
    var os = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int round = 0; round < 6; round++) {
      for (var one : cases.entrySet()) {
        System.gc();
        long began = os.getProcessCpuTime();
        int rows = one.getValue().call();
        System.out.printf(
            "%s: %d ns for %d; ", one.getKey(), (os.getProcessCpuTime() - began) / ROWS, rows);
      }
      System.out.println();
    }
  }

  private static int sum(List<byte[]> records, ToIntFunction<byte[]> rows) {
    return records.stream().mapToInt(rows).sum();
  }

  private static String json(Car car) {
    return "{\"vin\":\"%s\",\"ts\":%s,\"lat\":%s,\"lon\":%s,\"speed\":%s}"
        .formatted(car.vin, car.millis, car.lat, car.lon, car.speed);
  }

  private static String jsonEntity(Car car) {
    return ("{\"id\":\"%1$s\",\"vehicle\":{\"position\":{\"latitude\":%2$s,\"longitude\":%3$s,"
            + "\"speed\":%4$s},\"timestamp\":%5$s,\"vehicle\":{\"id\":\"%1$s\"}}}")
        .formatted(car.vin, car.lat, car.lon, (float) car.speed, car.millis / 1000);
  }

  private static byte[] avro(Car car) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    out.writeString(car.vin);
    out.writeLong(car.millis);
    out.writeFloat(car.lat);
    out.writeFloat(car.lon);
    out.writeIndex(1);
    out.writeDouble(car.speed);
    return bytes.toByteArray();
  }

  private static byte[] protobuf(Car car) throws IOException {
    return message(out -> {
      out.writeString(1, car.vin);
      out.writeInt64(2, car.millis);
      out.writeFloat(3, car.lat);
      out.writeFloat(4, car.lon);
      out.writeDouble(5, car.speed);
    });
  }

  private static byte[] entity(Car car) throws IOException {
    byte[] position =
        message(out -> {
          out.writeFloat(1, car.lat);
          out.writeFloat(2, car.lon);
          out.writeFloat(5, (float) car.speed);
        });
    byte[] vehicle =
        message(out -> {
          out.writeByteArray(2, position);
          out.writeUInt64(5, car.millis / 1000);
          out.writeByteArray(8, message(id -> id.writeString(1, car.vin)));
        });
    byte[] entity =
        message(out -> {
          out.writeString(1, car.vin);
          out.writeByteArray(4, vehicle);
        });
    return message(out -> out.writeByteArray(2, entity));
  }

  private interface Fields {
    void write(CodedOutputStream out) throws IOException;
  }

  private static byte[] message(Fields fields) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(bytes, 64);
    fields.write(out);
    out.flush();
    return bytes.toByteArray();
  }
}
