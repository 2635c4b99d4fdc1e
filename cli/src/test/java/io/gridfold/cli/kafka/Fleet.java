package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.cli.binary.Records;
import io.gridfold.cli.binary.Written;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Random reports with two values and a tag, and their spelling in each format and layout. */
record Fleet(List<Report> reports) {
  /** Some cars stand, some report no charge, and some are on the equator or at Greenwich. */
  record Report(
      String car, long millis, String kind, double lat, double lon, double speed, Double soc) {}

  enum Format {
    CSV,
    NDJSON,
    JSON,
    LINE,
    AVRO,
    PROTOBUF
  }

  static Fleet random(Random random) {
    return new Fleet(
        IntStream.range(0, 60)
            .mapToObj(n ->
                new Report(
                    "car-" + random.nextInt(20),
                    1_767_600_000_000L + 1000L * n + random.nextInt(1000),
                    random.nextBoolean() ? "car" : "truck",
                    n % 7 == 0 ? 0 : random.nextInt(1, 8_000_000) / 1e5,
                    n % 7 == 1 ? 0 : random.nextInt(-17_000_000, -1) / 1e5,
                    random.nextInt(3) == 0 ? 0 : random.nextInt(2000) / 10.0,
                    random.nextInt(3) == 0 ? null : Double.valueOf(random.nextInt(3) * 50)))
            .toList());
  }

  Fleet ofKind(String kind) {
    return new Fleet(reports.stream().filter(one -> one.kind.equals(kind)).toList());
  }

  /** The sorted rows that an export of one value must have. */
  List<String> exported(Function<Report, Double> value) {
    var time = new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
    return reports.stream()
        .filter(one -> value.apply(one) != null)
        .map(one ->
            String.join(
                ",",
                one.car,
                time.format(Instant.ofEpochMilli(one.millis)),
                plain(one.lat),
                plain(one.lon),
                plain(value.apply(one)),
                one.kind))
        .sorted()
        .toList();
  }

  private static String plain(Object cell) {
    return cell instanceof Double number
        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
        : String.valueOf(cell == null ? "" : cell);
  }

  /**
   * One way to write reports. JSON and the binary formats have them in an outer object.
   *
   * @param isNested whether the position and the velocity are objects of one type
   * @param hasTag if not, something else must give it
   */
  record Layout(Format format, boolean isNested, boolean hasTag) {
    /** The parameters that name its fields. */
    Map<String, String> names() {
      var names = new LinkedHashMap<String, String>();
      names.put("sensor", "vin");
      names.put("lat", isNested ? "position.y" : "north");
      names.put("lon", isNested ? "position.x" : "east");
      names.put("value", (isNested ? "velocity.x" : "kmh") + ",battery.level");
      names.put(format == Format.LINE ? "precision" : "time", format == Format.LINE ? "ms" : "at");
      if (List.of(Format.JSON, Format.AVRO, Format.PROTOBUF).contains(format)) {
        names.put("rows", "cars");
      }
      return names;
    }

    byte[] write(List<Report> reports) throws IOException {
      List<Map<String, Object>> rows = reports.stream().map(this::cells).toList();
      return switch (format) {
        case CSV -> lines(String.join(",", rows.getFirst().keySet()) + "\n", rows, Layout::csv);
        case NDJSON -> lines("", rows, row -> JsonMapper.shared().writeValueAsString(tree(row)));
        case JSON ->
            JsonMapper.shared()
                .writeValueAsBytes(Map.of("cars", rows.stream().map(Layout::tree).toList()));
        case LINE -> lines("", rows, Layout::line);
        case AVRO -> avro(reports);
        case PROTOBUF -> protobuf(reports);
      };
    }

    /** That of Avro or Protobuf. */
    byte[] schema() {
      String tag = hasTag ? " class:string" : "";
      if (format == Format.PROTOBUF) {
        return Written.descriptor(
            "Feed cars:Car[]",
            "Car vin:string at:int64 battery:Battery "
                + (isNested
                    ? "position:Vector velocity:Vector"
                    : "north:double east:double kmh:double")
                + tag,
            "Battery level:double",
            "Vector x:double y:double");
      }
      String place =
          isNested ? "position:Vector velocity:Again" : "north:double east:double kmh:double";
      String car =
          named("Car", "vin:string at:Time battery:Battery " + place + tag)
              .replace("\"Time\"", "{\"type\":\"long\",\"logicalType\":\"timestamp-micros\"}")
              .replace("\"Battery\"", "[\"null\"," + named("Charge", "level:double") + "]")
              .replace("\"Vector\"", named("Pair", "x:double y:double"))
              .replace("Again", "Pair");
      return named("Feed", "cars:Cars")
          .replace("\"Cars\"", "{\"type\":\"array\",\"items\":" + car + "}")
          .getBytes(UTF_8);
    }

    private static String named(String name, String fields) {
      return Written.schema(fields).replace("\"R\"", '"' + name + '"');
    }

    private byte[] avro(List<Report> reports) throws IOException {
      var values = new ArrayList<Object>(List.of((long) reports.size()));
      for (Report one : reports) {
        values.addAll(List.of(one.car, one.millis * 1000));
        values.addAll(one.soc == null ? List.of(0L) : List.of(1L, one.soc));
        values.addAll(
            isNested
                ? List.of(one.lon, one.lat, one.speed, 0.0)
                : List.of(one.lat, one.lon, one.speed));
        values.addAll(hasTag ? List.of(one.kind) : List.of());
      }
      values.add(0L);
      return Written.avro(values.toArray());
    }

    private byte[] protobuf(List<Report> reports) throws IOException {
      var cars = new ArrayList<byte[]>();
      for (Report one : reports) {
        var values = new ArrayList<Object>(List.of(one.car, one.millis));
        values.add(one.soc == null ? null : Written.message(one.soc));
        values.addAll(
            isNested
                ? List.of(Written.message(one.lon, one.lat), Written.message(one.speed))
                : List.of(one.lat, one.lon, one.speed));
        values.add(hasTag ? one.kind : null);
        cars.add(Written.message((Object) Written.message(values.toArray())));
      }
      return Records.joined(cars.toArray(byte[][]::new));
    }

    /** By their paths. */
    private Map<String, Object> cells(Report one) {
      var cells = new LinkedHashMap<String, Object>();
      cells.put("vin", one.car);
      cells.put("at", one.millis);
      cells.put(names().get("lat"), one.lat);
      cells.put(names().get("lon"), one.lon);
      cells.put(isNested ? "velocity.x" : "kmh", one.speed);
      cells.put("battery.level", one.soc);
      if (hasTag) {
        cells.put("class", one.kind);
      }
      return cells;
    }

    private static byte[] lines(
        String head, List<Map<String, Object>> rows, Function<Map<String, Object>, String> line) {
      return rows.stream().map(line).collect(Collectors.joining("\n", head, "\n")).getBytes(UTF_8);
    }

    private static String csv(Map<String, Object> cells) {
      return cells.values().stream().map(Fleet::plain).collect(Collectors.joining(","));
    }

    private static String line(Map<String, Object> cells) {
      Function<Class<?>, String> pairs =
          type ->
              cells.entrySet().stream()
                  .filter(cell -> type.isInstance(cell.getValue()))
                  .map(cell -> cell.getKey() + "=" + plain(cell.getValue()))
                  .collect(Collectors.joining(","));
      return "cars,"
          + pairs.apply(String.class)
          + " "
          + pairs.apply(Double.class)
          + " "
          + cells.get("at");
    }

    private static Object tree(Map<String, Object> cells) {
      var root = JsonMapper.shared().createObjectNode();
      cells.forEach((path, value) -> {
        String[] keys = path.split("\\.", -1);
        if (value != null) {
          (keys.length == 1 ? root : root.withObjectProperty(keys[0]))
              .putPOJO(keys[keys.length - 1], value);
        }
      });
      return root;
    }
  }
}
