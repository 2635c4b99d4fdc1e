import java.util.Arrays;

/**
 * The cars. A row is a pure function of its batch and its place there, so a record holds no rows.
 */
final class Feed {
  /** The live feed, under a retention; and a small one of hours ago, which keeps everything. */
  static final String[] DATASETS = {"fleet", "archive"};

  static final int FLEET = 0;
  static final int ARCHIVE = 1;
  static final int TICK_MS = 5000;
  static final int FIRST_FLOOD_CAR = 4_000_000;
  static final int FLOOD_CARS = 4_000_000;

  /** Each batch's row 0 is its mark: this car, on this point, with the batch's id for a value. */
  static final int MARK_CAR = FIRST_FLOOD_CAR + FLOOD_CARS;

  static final int MARK_LAT = 20_000_000;
  static final int MARK_LON = 30_000_000;
  static final int LAT_A_KM = 90_000;
  static final int LON_A_KM = 143_000;

  private static final int CITIES = 40;
  private static final int[] HOME_LAT = new int[MARK_CAR];
  private static final int[] HOME_LON = new int[MARK_CAR];

  enum Kind {
    USUAL,
    /** Every third car is in one district. */
    CROWD,
    FLOOD,
    /** A flood of rows that are five to eight minutes old. */
    LATE
  }

  /** Reports {@code first} and on of a fleet of {@code cars}, which has one of each in a tick. */
  record Batch(int id, int dataset, Kind kind, int cars, long first, int rows, long time)
      implements Log.Entry {
    boolean flood() {
      return kind == Kind.FLOOD || kind == Kind.LATE;
    }
  }

  /** Positions are in 1e-7 degree, and values in tenths. */
  static final class Row {
    int car;
    long time;
    int lat;
    int lon;
    int value;
  }

  static {
    double[] shares = new double[CITIES];
    for (int city = 0; city < CITIES; city++) {
      shares[city] = (city == 0 ? 0 : shares[city - 1]) + 1.0 / (city + 1);
    }
    for (int car = 0; car < MARK_CAR; car++) {
      int city = -Arrays.binarySearch(shares, unit(car * 4L + 1) * shares[CITIES - 1]) - 1;
      long place = car % 20 == 1 ? -4L * (city * 32 + car / 20 % 32 + 1) : car * 4L;
      double km = -StrictMath.log(unit(place) * unit(place + 2)) * 5 / StrictMath.cbrt(city + 1);
      double angle = unit(place + 3) * 2 * Math.PI;
      HOME_LAT[car] = 470_000_000 + (int) (unit(~city * 1_000_003L) * 8e7);
      HOME_LON[car] = 60_000_000 + (int) (unit(~city * 2_000_003L) * 8e7);
      HOME_LAT[car] += (int) (km * LAT_A_KM * StrictMath.sin(angle));
      HOME_LON[car] += (int) (km * LON_A_KM * StrictMath.cos(angle));
    }
  }

  private Feed() {}

  /** A car stays within a kilometre of its home, unless it joins the crowd. */
  static int homeLat(int car) {
    return HOME_LAT[car];
  }

  static int homeLon(int car) {
    return HOME_LON[car];
  }

  /** The car whose home is the middle of the crowd. */
  static int crowdCar() {
    return 2;
  }

  static void row(Batch batch, int index, Row row) {
    if (index == 0) {
      row.car = MARK_CAR;
      row.time = batch.time();
      row.lat = MARK_LAT;
      row.lon = MARK_LON;
      row.value = batch.id();
      return;
    }
    long report = batch.first() + index - 1;
    long tick = report / batch.cars();
    // The stride is a prime, so each tick has every car once.
    long stride = tick % 2 == 0 ? 1_000_003 : 7_368_787;
    int car = (int) ((report % batch.cars() * stride + (mix(tick) >>> 40)) % batch.cars());
    car += batch.flood() ? FIRST_FLOOD_CAR : 0;
    long luck = mix(tick << 24 | car);
    long time = batch.time() - (luck & 15);
    if (batch.kind() == Kind.LATE) {
      time -= 300_000 + (luck >>> 40) % 180_000;
    } else if ((luck >>> 4 & 0xffff) < 655) {
      time -= (luck >>> 40) % 60_000;
    }
    // A car's reports within 16 ticks differ in their times, so none is a repeat by chance.
    row.time = (time - 16 & ~15L) | tick & 15;
    row.car = car;
    boolean crowd = batch.kind() == Kind.CROWD && car % 3 == 0;
    long own = mix(~car);
    row.lat = crowd ? HOME_LAT[crowdCar()] + around(own >>> 8, LAT_A_KM) : HOME_LAT[car];
    row.lon = crowd ? HOME_LON[crowdCar()] + around(own >>> 32, LON_A_KM) : HOME_LON[car];
    row.value = 0;
    if (car % 10 != 1 || batch.flood()) {
      row.lat += swing(row.time + (own >>> 44), LAT_A_KM / 2) + around(luck >>> 20 & 0xfff, 900);
      row.lon += swing(row.time + (own >>> 24), LON_A_KM / 2) + around(luck >>> 32 & 0xfff, 1400);
      row.value = 190 + (int) ((luck >>> 44) % 630);
    }
  }

  static String name(int car) {
    return "WVWZZZ1KZ" + (10_000_000 + car);
  }

  static int car(String name) {
    return Integer.parseInt(name, 9, name.length(), 10) - 10_000_000;
  }

  static void line(Row row, StringBuilder out) {
    out.append("WVWZZZ1KZ").append(10_000_000 + row.car).append(',').append(row.time).append(',');
    degrees(row.lat, out).append(',');
    degrees(row.lon, out).append(',');
    out.append(row.value / 10).append('.').append(row.value % 10).append('\n');
  }

  /** All places are north and east. */
  static StringBuilder degrees(int units, StringBuilder out) {
    int point = out.append(units / 10_000_000).length();
    out.append(10_000_000 + units % 10_000_000).setCharAt(point, '.');
    return out;
  }

  static long hash(int car, long time, int lat, int lon, int value) {
    return mix(mix(mix(time) + ((long) lat << 32 | lon)) + ((long) car << 32 | value));
  }

  static long mix(long x) {
    x = (x + 0x632be59bd9b4e019L) * 0x9e3779b97f4a7c15L;
    x = (x ^ x >>> 32) * 0xd6e8feb86659fd93L;
    x = (x ^ x >>> 32) * 0xd6e8feb86659fd93L;
    return x ^ x >>> 32;
  }

  private static double unit(long seed) {
    return ((mix(seed) >>> 11) + 0.5) / (1L << 53);
  }

  private static int around(long luck, int reach) {
    return (int) (luck % (2 * reach)) - reach;
  }

  /** To and fro, once in about four minutes. */
  private static int swing(long time, int reach) {
    return (int) (Math.abs((time & 0x3ffff) - 0x20000) * reach >> 16) - reach;
  }
}
