package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.Tuning;
import io.gridfold.sim.world.World;
import io.gridfold.store.StoreSettings;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;

/** The thresholds that every node of a run has, and the cores that it reports. */
public record Settings(Tuning tuning, StoreSettings store, int cores) {
  public Settings(Tuning tuning, StoreSettings store) {
    this(tuning, store, 2);
  }

  public static Settings tiny() {
    return new Settings(Tuning.tiny(), StoreSettings.tiny());
  }

  /** What a node with this much heap has in production. */
  public static Settings standard(long memoryBytes) {
    return new Settings(
        Tuning.standard(memoryBytes), StoreSettings.standard(memoryBytes / 8, memoryBytes / 10));
  }

  /** The tiny settings, varied by the world's seed. */
  public static Settings vary(World world) {
    long memoryBytes = world.pick(List.of(1L << 17, 1L << 20, 1L << 20, 1L << 23));
    long giveUpNanos = world.pick(List.of(1_500L, 3_000L, 20_000L)) * MILLIS;
    return tiny()
        .with("memoryBytes", memoryBytes)
        .with("hotBytes", memoryBytes / 8)
        .with("giveUpNanos", giveUpNanos)
        .with("dropVoterNanos", giveUpNanos / 3)
        .with("checkpointNanos", world.pick(List.of(100L, 500L, 500L, 2_000L)) * MILLIS)
        .with("snapshotEvery", world.pick(List.of(5, 20, 100)))
        .with("tileRowsPerSecond", world.pick(List.of(20, 60, 1_000)))
        .with("tileMaxRows", world.pick(List.of(60L, 150L, 1_000L)))
        .with("prefixRowsPerSecond", world.pick(List.of(15, 40, 1_000)))
        .with("bufferBytes", world.pick(List.of(1L << 14, 1L << 20, 1L << 20, 1L << 20)))
        .with("logFileBytes", world.pick(List.of(256L, 2_048L, 65_536L)))
        .with("pageBytes", world.pick(List.of(256, 512, 8_192)))
        .with("copyBytesPerSecond", world.pick(List.of(1L << 15, 1L << 20)))
        .with("fanOut", world.pick(List.of(3, 4, 36)))
        .with("leafRows", world.pick(List.of(2, 4, 16)))
        .with("tailRows", world.pick(List.of(2, 8, 32)))
        .with("slabRows", world.pick(List.of(16, 32, 128)))
        .with("segmentRows", world.pick(List.of(24, 96, 1_000)));
  }

  /** Varied too, but a layer has as many tiles as it may, and lasts until a crowd finds one. */
  public static Settings varyForACrowd(World world) {
    return vary(world)
        .with("tileRowsPerSecond", world.pick(List.of(5, 15)))
        .with("tileMaxRows", world.pick(List.of(400L, 1_500L, 8_000L)))
        .with("bufferBytes", 1L << 20);
  }

  /** These, but tiles last, and their hours are short and busy. */
  public Settings withOldHours(World world) {
    return with("tileRowsPerSecond", 1_000)
        .with("tileMaxRows", world.pick(List.of(1_000L, 8_000L)))
        .with("bufferBytes", 1L << 20)
        .with("checkpointNanos", world.pick(List.of(100L, 200L)) * MILLIS)
        .with("pageBytes", world.pick(List.of(512, 8_192)))
        .with("copyBytesPerSecond", 1L << 20)
        .with("recentMillis", world.pick(List.of(500L, 1_000L)))
        .with("slabRows", 16)
        .with("segmentRows", world.pick(List.of(16, 24)));
  }

  /** These settings with another value for one component of either record. */
  public Settings with(String component, Object value) {
    return new Settings(replace(tuning, component, value), replace(store, component, value), cores);
  }

  @SuppressWarnings("unchecked")
  private static <R extends Record> R replace(R settings, String name, Object value) {
    RecordComponent[] parts = settings.getClass().getRecordComponents();
    try {
      Object[] values = new Object[parts.length];
      for (int i = 0; i < parts.length; i++) {
        values[i] =
            parts[i].getName().equals(name) ? value : parts[i].getAccessor().invoke(settings);
      }
      Class<?>[] types = Arrays.stream(parts).map(RecordComponent::getType).toArray(Class[]::new);
      return (R) settings.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot set " + name + " to " + value, e);
    }
  }
}
