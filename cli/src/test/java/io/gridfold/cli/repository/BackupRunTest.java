package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.reading.Hours;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of a made-up cluster into a folder that can fail at any call. */
class BackupRunTest {
  private static final long HOUR = Hours.HOUR_MILLIS;

  /** A reading's value is the cut that stored it. */
  private record Stored(long cut, long timeMillis) {}

  @TempDir Path dir;
  private final List<Stored> stored = new CopyOnWriteArrayList<>();
  private final AtomicInteger callsLeft = new AtomicInteger(Integer.MAX_VALUE);
  private int datasetId = 1;
  private long retentionMillis;
  private long horizonMillis;
  private Map<Integer, Long> fallen = Map.of();
  private Map<Long, Long> writers = Map.of(0L, 11L);
  private long cut;
  private final BackupRig operator = new BackupRig();

  @Test
  void aRunThatEndsAtAnyCallLosesNothingAndTheNextTopsItUp() throws IOException {
    Path top = dir;
    boolean toppedUp = false;
    for (int calls = 0; ; calls++) {
      dir = top.resolve("" + calls);
      stored.clear();
      write(0, 1, 2);
      backUp(0);
      Set<Long> before = held();
      write(0, 1, 2, 3, 4, 5);
      callsLeft.set(calls);
      try {
        backUp(0);
        // A failure while cleaning up is only mentioned.
        if (callsLeft.get() >= 0) {
          break;
        }
      } catch (IOException e) {
        assertTrue(e.getMessage().contains("No space left"), e.getMessage());
      } finally {
        callsLeft.set(Integer.MAX_VALUE);
      }
      assertTrue(Set.of(before, held()).contains(restore()), "after " + calls + " calls");
      boolean unfinished = restore().equals(before);
      write(0, 1, 2);
      long fetched = backUp(0);
      toppedUp |= unfinished && fetched < 9;
      assertEquals(held(), restore());
      assertEquals(
          newest().objects().map(HourObject::key).collect(Collectors.toSet()),
          store().list("readings").keySet());
      assertEquals(
          Set.copyOf(repository().backups()),
          store().list("parts").keySet().stream()
              .map(Repository::backupOf)
              .collect(Collectors.toSet()));
    }
    assertTrue(toppedUp);
  }

  @Test
  void aPartWhoseCutIsLostMovesAllToANewOne() throws IOException {
    write(0, 1, 2);
    var broken = new AtomicInteger();
    BackupRun.Source flaky =
        query -> {
          byte[] bytes = stream(query);
          if (query.startsWith("part=2/3&cut=3")) {
            broken.incrementAndGet();
            write(0, 1);
            return new ByteArrayInputStream(bytes, 0, bytes.length - 1);
          }
          return new ByteArrayInputStream(bytes);
        };
    begin(flaky).run(order(0, false), operator);
    assertEquals(3, broken.get());
    assertEquals(cut, newest().cut());
    assertEquals(held(), restore());
  }

  @Test
  void aFullBackupKeepsWhatOnlyTheRepositoryHas() throws IOException {
    write(0, 5);
    backUp(Long.MAX_VALUE);
    stored.removeFirst();
    fallen = Map.of(7, HOUR);
    begin().run(order(Long.MAX_VALUE, true), operator);
    assertEquals(Set.of(1L, 2L), restore());
  }

  @Test
  void whatWasDroppedBetweenTwoBackupsReturnsOnlyIfSentAgain() throws IOException {
    write(0, 5);
    backUp(0);
    stored.removeFirst();
    fallen = Map.of(7, HOUR);
    write(0);
    for (int night = 0; night < 2; night++) {
      backUp(0);
      assertEquals(Set.of(2L, 3L), restore());
    }
  }

  @Test
  void aClusterThatUsesItsCutsAgainIsRefused() throws IOException {
    write(0, 1, 2);
    backUp(0);
    stored.removeIf(one -> one.cut > 1);
    cut = 1;
    writers = Map.of(0L, 11L, 2L, 12L);
    write(3, 4, 5);
    assertThrows(IOException.class, () -> backUp(0));
    assertEquals(Set.of(1L, 2L, 3L), restore());
  }

  @Test
  void aFolderThatIsMovedAndLinkedBackIsNotGivenUp() throws IOException {
    write(0, 5);
    backUp(Long.MAX_VALUE);
    horizonMillis = HOUR;
    Path folder = dir.resolve("readings/speed");
    Files.createSymbolicLink(folder, Files.move(folder, dir.resolve("elsewhere")));
    begin().run(order(Long.MAX_VALUE, true), operator);
    assertEquals(Set.of(1L, 2L), restore());
  }

  @Test
  void oneOfTwoRunsWins() throws IOException {
    write(0, 1);
    BackupRun slow = begin();
    backUp(0);
    Set<Long> first = held();
    write(2);
    assertTrue(
        assertThrows(IOException.class, () -> slow.run(order(0, false), operator))
            .getMessage()
            .contains("another run"));
    assertEquals(first, restore());
  }

  @Test
  void sevenManifestsStayWithWhatTheyNeed() throws IOException {
    retentionMillis = HOUR;
    Files.writeString(
        Files.createDirectories(dir.resolve("readings")).resolve("notes.txt"), "mine");
    for (int hour = 0; hour < 10; hour++) {
      horizonMillis = hour * HOUR;
      write(hour);
      backUp(0);
    }
    assertEquals(7, store().list("manifests").size());
    assertEquals(7, store().list("copies").size());
    assertEquals(7 + 1, store().list("readings").size());
    assertEquals(Set.of(4L), restore(repository().findByCut(4, _ -> {})));
    assertThrows(IOException.class, () -> repository().findByCut(3, _ -> {}));
  }

  @Test
  void aLongerKeepHoldsWhatTheClusterHasDropped() throws IOException {
    retentionMillis = 2 * HOUR;
    write(0, 1, 2, 3, 4);
    backUp(4 * HOUR);
    horizonMillis = 3 * HOUR + 1;
    backUp(4 * HOUR);
    assertEquals(Set.of(3L, 4L, 5L), restore());
    operator.saysYes = true;
    backUp(0);
    assertEquals(1, operator.asked.size());
    assertEquals(Set.of(5L), restore());
    horizonMillis = 0;
    backUp(0);
    assertEquals(Set.of(5L), restore(), "a falling horizon brings nothing back");
  }

  @Test
  void aDatasetThatIsMadeAgainHasNoHistory() throws IOException {
    write(0, 1);
    backUp(0);
    datasetId++;
    stored.clear();
    write(1);
    backUp(0);
    assertEquals(Set.of(3L), restore());
  }

  @Test
  void everyChangeToAnObjectIsNoticed() throws IOException {
    write(0, 0, 0, 1);
    backUp(0);
    List<Path> files = newest().objects().map(object -> dir.resolve(object.key())).toList();
    byte[] sound = Files.readAllBytes(files.getFirst());
    for (int at = 0; at < sound.length; at++) {
      byte[] changed = sound.clone();
      changed[at] ^= 4;
      for (byte[] bytes :
          List.of(changed, Arrays.copyOf(sound, at), Files.readAllBytes(files.getLast()))) {
        Files.write(files.getFirst(), bytes);
        assertThrows(DamagedObjectException.class, this::restore);
      }
    }
  }

  @Test
  void aDamagedManifestIsNeverPassedOverInSilence() throws IOException {
    for (int hour = 0; hour < 2; hour++) {
      write(hour);
      backUp(0);
    }
    Path newest = dir.resolve(store().list("manifests").lastKey());
    Files.write(newest, Arrays.copyOf(Files.readAllBytes(newest), 30));
    assertEquals(held(), restore());
    Files.delete(dir.resolve(store().list("copies").lastKey()));
    assertTrue(assertThrows(IOException.class, this::restore).getMessage().contains("--backup 1"));
    assertThrows(IOException.class, () -> backUp(0));
    Files.delete(newest);
    assertThrows(IOException.class, this::restore);
    operator.saysYes = true;
    begin().run(new BackupRun.Order(3, 0, false, true, Set.of()), operator);
    assertEquals(held(), restore());
  }

  private void write(int... hours) {
    for (int hour : hours) {
      stored.add(new Stored(++cut, hour * HOUR));
    }
  }

  private Set<Long> held() {
    return stored.stream().map(Stored::cut).collect(Collectors.toSet());
  }

  private byte[] stream(String query) {
    Matcher asked =
        Pattern.compile("part=(\\d+)/(\\d+)(?:&since=)?(\\d*)(?:&cut=(\\d+))?").matcher(query);
    assertTrue(asked.matches(), query);
    var hours = new Hours(Integer.parseInt(asked.group(1)), Integer.parseInt(asked.group(2)));
    long since = Long.parseLong("0" + asked.group(3));
    long at = asked.group(4) == null ? cut : Long.parseLong(asked.group(4));
    var dataset =
        new Service.DatasetInfo("speed", retentionMillis, horizonMillis, Tags.NONE, fallen);
    var writer =
        new BackupWriter(
            new Service.Catalog(at, List.of(dataset), Map.of("speed", datasetId), writers), true);
    var out = new ByteArrayOutputStream();
    out.writeBytes(writer.start());
    for (Stored one : stored) {
      if (one.cut > since
          && one.cut <= at
          && one.timeMillis >= horizonMillis
          && hours.contain(one.timeMillis)) {
        out.writeBytes(
            writer.page(
                "speed", new RowsBuilder(1).add("car", one.timeMillis, 0, 0, one.cut).build()));
      }
    }
    out.writeBytes(writer.end());
    return out.toByteArray();
  }

  private ObjectStore store() throws IOException {
    return failing(ObjectStore.class, new FolderStore(dir));
  }

  /** Once its calls are used up, every one fails, so nothing is cleared away either. */
  private <T> T failing(Class<T> type, T real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getDeclaringClass() != Object.class && callsLeft.decrementAndGet() < 0) {
                throw new IOException("No space left on device");
              }
              try {
                Object result = method.invoke(real, arguments);
                return result instanceof ObjectStore.Upload upload
                    ? failing(ObjectStore.Upload.class, upload)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private Repository repository() throws IOException {
    return new Repository(store());
  }

  private BackupRun begin() throws IOException {
    return begin(query -> new ByteArrayInputStream(stream(query)));
  }

  private BackupRun begin(BackupRun.Source source) throws IOException {
    return new BackupRun(repository(), new BackupRun.Cluster("first", 0, source), _ -> {});
  }

  private static BackupRun.Order order(long keepMillis, boolean full) {
    return new BackupRun.Order(3, keepMillis, full, false, Set.of());
  }

  private long backUp(long keepMillis) throws IOException {
    BackupRun run = begin();
    run.run(order(keepMillis, false), operator);
    return run.fetchedRows();
  }

  private Manifest newest() throws IOException {
    return repository().findNewest(_ -> {});
  }

  private Set<Long> restore() throws IOException {
    return restore(newest());
  }

  private Set<Long> restore(Manifest manifest) throws IOException {
    return read(manifest.objects().toList());
  }

  private Set<Long> read(List<HourObject> objects) throws IOException {
    var values = new HashSet<Long>();
    var reader = new ObjectReader(repository(), objects);
    for (HourObject object : objects) {
      reader.next(rows ->
          IntStream.range(0, rows.size())
              .filter(row -> rows.timeMillis()[row] >= object.fromMillis())
              .forEach(row -> values.add(rows.valueE6()[row])));
    }
    return values;
  }
}
