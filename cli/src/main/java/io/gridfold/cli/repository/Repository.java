package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Hours;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The layout of a repository. Every key has the number of the backup that wrote it, so cleaning up
 * after one never touches what a later one is writing. Any thread may call it.
 */
public final class Repository implements Closeable {
  private static final int KEPT_MANIFESTS = 7;
  private static final String MANIFESTS = "manifests";
  private static final String PARTS = "parts";
  private static final String RESTORES = "restores";
  private static final String READINGS = "readings";
  private static final String JSON_END = ".json.gz";
  private static final JsonMapper JSON = new JsonMapper();
  private static final DateTimeFormatter HOUR =
      DateTimeFormatter.ofPattern("uuuu-MM/dd'T'HH", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** Nothing else is ever deleted. */
  private static final Pattern OWN_KEY =
      Pattern.compile(
          "(?:manifests/|parts/|readings/[\\w.-]+/[-\\d]+/\\d\\dT\\d\\d-)(\\d{8})(?:-\\w+)?\\.(?:rows|json\\.gz(?:\\.\\w+\\.part)?)");

  /** The datasets, by name and id, that a restore has filled. */
  private record Restore(Moment at, Map<String, String> ids) {}

  final ObjectStore store;

  public Repository(ObjectStore store) {
    this.store = store;
  }

  static String randomName() {
    return Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
  }

  static String newKey(int backup, String dataset, long hour) {
    return String.format(
        Locale.ROOT,
        "%s/%s/%s-%08d-%s.rows",
        READINGS,
        dataset,
        HOUR.format(Instant.ofEpochMilli(hour * Hours.HOUR_MILLIS)),
        backup,
        randomName());
  }

  private static String manifestKey(int backup) {
    return String.format(Locale.ROOT, "%s/%08d%s", MANIFESTS, backup, JSON_END);
  }

  /** The backup that wrote an object, or 0 if it is a stranger's. */
  private static int backupOf(String key) {
    Matcher own = OWN_KEY.matcher(key);
    return own.matches() ? Integer.parseInt(own.group(1)) : 0;
  }

  /** The backups' numbers, the newest first. */
  private List<Integer> backups() throws IOException {
    return store.list(MANIFESTS).descendingKeySet().stream()
        .filter(key -> key.endsWith(JSON_END))
        .map(Repository::backupOf)
        .filter(number -> number > 0)
        .toList();
  }

  /** 0 if there is none. */
  int newestBackup() throws IOException {
    return backups().stream().findFirst().orElse(0);
  }

  Manifest manifest(int backup) throws IOException {
    JsonNode tree = readJson(manifestKey(backup));
    if (tree.path("format").asInt() != Manifest.FORMAT) {
      throw new IOException(
          "%s/%s has format %s, and this Gridfold reads format %d"
              .formatted(store, manifestKey(backup), tree.path("format"), Manifest.FORMAT));
    }
    return JSON.treeToValue(tree, Manifest.class);
  }

  /** The newest manifest, or the newest of a cut. */
  public Manifest find(OptionalLong cut) throws IOException {
    var others = new ArrayList<String>();
    for (int backup : backups()) {
      try {
        Manifest manifest = manifest(backup);
        if (cut.isPresent() ? manifest.cut() == cut.getAsLong() : others.isEmpty()) {
          return manifest;
        }
        others.add("--cut " + manifest.cut() + " is of " + manifest.madeAt());
      } catch (DamagedObjectException e) {
        others.add(String.valueOf(e.getMessage()));
      }
    }
    throw new IOException(
        others.isEmpty()
            ? store + " holds no backup"
            : (cut.isPresent()
                    ? "no sound backup has cut " + cut.getAsLong()
                    : "the newest backup cannot be read")
                + ". Choose another:\n  "
                + String.join("\n  ", others));
  }

  /** Makes a backup whole, unless another run has been quicker. */
  void commit(int backup, Manifest manifest) throws IOException {
    requireUntaken(backup);
    if (!store.putIfAbsent(manifestKey(backup), toBytes(manifest))) {
      throw overtaken();
    }
  }

  void requireUntaken(int backup) throws IOException {
    if (newestBackup() >= backup) {
      throw overtaken();
    }
  }

  private IOException overtaken() {
    return new IOException(
        "another run has backed up to " + store + " meanwhile, and its backup stands");
  }

  /** The sizes of all objects with readings, by their keys. */
  Map<String, Long> objectSizes(int nextBackup) throws IOException {
    Map<String, Long> sizes = store.list(READINGS);
    if (nextBackup == 1 && sizes.keySet().stream().anyMatch(key -> backupOf(key) > 1)) {
      throw new IOException(
          store + " has lost its manifests. Put them back, or back up to another place");
    }
    return sizes;
  }

  void note(int backup, FinishedPart part) throws IOException {
    store.putIfAbsent(
        String.format(Locale.ROOT, "%s/%08d-%s%s", PARTS, backup, randomName(), JSON_END),
        toBytes(part));
  }

  /** Records which of a cluster's datasets, by name and id, a restore has filled. */
  public void noteRestore(String cluster, Moment at, Map<String, String> ids) throws IOException {
    store.putIfAbsent(
        RESTORES + "/" + cluster + "/" + randomName() + JSON_END, toBytes(new Restore(at, ids)));
  }

  /** The names that were restored into a cluster, and whose restored datasets are all gone. */
  Set<String> restoredAndDeleted(String cluster, Service.Catalog catalog) throws IOException {
    var gone = new HashSet<String>();
    var present = new HashSet<String>();
    for (String key : store.list(RESTORES + "/" + cluster).keySet()) {
      if (key.endsWith(JSON_END)) {
        Restore restore = JSON.treeToValue(readJson(key), Restore.class);
        if (restore.at.leadsTo(catalog)) {
          restore.ids.forEach((name, id) ->
              (String.valueOf(catalog.ids().get(name)).equals(id) ? present : gone).add(name));
        }
      }
    }
    gone.removeAll(present);
    return gone;
  }

  /** What earlier tries at a backup have finished. A damaged note only costs its part's work. */
  List<FinishedPart> finishedParts(int backup) throws IOException {
    var parts = new ArrayList<FinishedPart>();
    for (String key : store.list(PARTS).keySet()) {
      try {
        if (backupOf(key) == backup && key.endsWith(JSON_END)) {
          parts.add(JSON.treeToValue(readJson(key), FinishedPart.class));
        }
      } catch (DamagedObjectException _) {
        store.delete(key);
      }
    }
    return parts;
  }

  /** Deletes the older manifests, and what the runs up to a backup wrote and no manifest needs. */
  void cleanUp(int backup) throws IOException {
    var needed = new HashSet<String>();
    for (int kept : backups().stream().limit(KEPT_MANIFESTS).toList()) {
      needed.add(manifestKey(kept));
      manifest(kept).objects().forEach(object -> needed.add(object.key()));
    }
    Predicate<String> isSpare =
        key -> backupOf(key) > 0 && backupOf(key) <= backup && !needed.contains(key);
    for (String folder : List.of(MANIFESTS, PARTS, READINGS)) {
      for (String key : store.list(folder).keySet()) {
        if (isSpare.test(key)) {
          store.delete(key);
        }
      }
    }
    store.discardUploads(READINGS, isSpare);
  }

  private static byte[] toBytes(Object value) throws IOException {
    var bytes = new ByteArrayOutputStream();
    JSON.writeValue(new GZIPOutputStream(bytes), value);
    return bytes.toByteArray();
  }

  private JsonNode readJson(String key) throws IOException {
    try (var in =
        new GZIPInputStream(new ByteArrayInputStream(store.read(key, 0, Integer.MAX_VALUE)))) {
      return JSON.readTree(in.readAllBytes());
    } catch (NoSuchFileException | EOFException | ZipException | JacksonException _) {
      throw new DamagedObjectException(store + "/" + key + " is damaged");
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  @Override
  public String toString() {
    return store.toString();
  }
}
