package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import io.gridfold.runtime.FileDisk;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.OnlyDisk;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage saves all that some folders hold, and names all else that their ledger knows of. */
class SalvageTest {
  private static final int BATCHES = 20;
  private static final int BUSES = 5;
  private static final Tags TAGS = Tags.parse("heading");
  private static final long DAY_MILLIS = 86_400_000;
  private static final Settings SETTINGS =
      Settings.tiny()
          .with("checkpointNanos", 200 * SECONDS)
          .with("tileMaxRows", 1L << 20)
          .with("tileRowsPerSecond", 1 << 20);

  @TempDir Path dir;
  private final Set<Integer> saved = new HashSet<>();
  private final List<String> losses = new ArrayList<>();
  private final Map<String, NodeId> owners = new HashMap<>();
  private Rig rig;
  private int written;

  @BeforeEach
  void start() {
    rig = Rig.start(new World(1), SETTINGS, 1, 1);
    rig.health().await();
    writeIntoFiles();
  }

  @Test
  void lostChunksAreNamed() throws IOException {
    write();
    copy("whole", path -> path);
    salvage("whole");
    assertEquals(List.of(), losses);
    assertEquals(written, saved.size());

    copy("part", path -> path.startsWith("intake/") ? null : path);
    salvage("part");
    assertEquals(BATCHES, saved.size());
    assertOnlyLoss("writes to [d]");
  }

  /** The entries behind the damage may have named the very chunks that are gone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLedgerThatIsDamagedNearItsEndIsNamed(int framesFromTheEnd) throws IOException {
    write();
    copy("part", path -> path.startsWith("intake/") ? null : path);
    Path log = dir.resolve("part/ledger/log");
    byte[] bytes = Files.readAllBytes(log);
    var frames = new ArrayList<Integer>();
    for (int at = 0; at < bytes.length; at += 8 + ByteBuffer.wrap(bytes).getInt(at)) {
      frames.add(at);
    }
    bytes[frames.get(frames.size() - framesFromTheEnd) + 8] ^= 1;
    Files.write(log, bytes);
    salvage("part");
    assertTrue(
        losses.stream().anyMatch(loss -> loss.contains("ledger is damaged")), losses::toString);
  }

  @Test
  void aStaleTileIsNamed() throws IOException {
    copy("stale", path -> path.startsWith("tiles/") ? path : null);
    writeIntoFiles();
    copy("stale", path -> path.matches("(tiles|intake)/.*") ? null : path);
    salvage("stale");
    assertEquals(BATCHES, saved.size());
    assertOnlyLoss("is here only up to cut");

    copy("current", path -> path);
    salvage("stale", "current");
    assertEquals(List.of(), losses);
  }

  @Test
  void aStaleLedgerVouchesForNothing() throws IOException {
    copy("member", path -> path);
    writeIntoFiles();
    copy("other", path -> path.startsWith("ledger/") ? null : path);
    salvage("member", "other");
    assertOnlyLoss("current ledger");
  }

  @Test
  void oneMemberOfThreeCannotSayThatNothingIsMissingAndTwoCan() throws IOException {
    rig = Rig.start(new World(2), SETTINGS, 3, 3);
    rig.health().await();
    written = 0;
    write();
    List<Member> members = rig.cluster().members();
    copy(members.getFirst(), "early", path -> path);
    write();
    copy(members.getLast(), "late", path -> path);

    salvage("early");
    assertEquals(BATCHES, saved.size());
    assertOnlyLoss("2 other members may have gone on");
    copy(members.getFirst(), "again", path -> path);
    salvage("early", "again");
    assertOnlyLoss("2 other members may have gone on");
    owners.put("again", new NodeId("drained"));
    salvage("early", "again");
    assertOnlyLoss("2 other members may have gone on");
    salvage("early", "late");
    assertEquals(written, saved.size());
    assertEquals(List.of(), losses);
  }

  /** The start that finds the ledger too short has made it longer by then, with other entries. */
  @Test
  void aCondemnedLedgerDropsNothing() throws IOException {
    Member node = rig.anyNode();
    var only = new OnlyDisk(rig, node);
    SimDisk disk = node.host().disk();
    retain(30 * DAY_MILLIS);
    SimDisk.Image early = disk.snapshot();
    retain(400 * DAY_MILLIS);
    write(100 * DAY_MILLIS);
    node.host().losePower();
    disk.rollBack("ledger/log", early);
    disk.rollBack("ledger/reach", early);
    assertTrue(only.await().getFirst().contains("lost its newest entries"));

    copy(node, "stopped", path -> path);
    var catalog = salvage("stopped").catalog();
    assertEquals(written, saved.size());
    assertEquals(400 * DAY_MILLIS, catalog.datasets().getFirst().retentionMillis());
    assertOnlyLoss("current ledger");
  }

  /** The leader's log then ends with a change that no other member has, and that never counts. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeThatWasNeverCommittedDropsNothing(boolean deletes) throws IOException {
    rig = Rig.start(new World(2), SETTINGS, 3, 3);
    rig.health().await();
    written = 0;
    write(100 * DAY_MILLIS);
    List<Member> members = rig.cluster().members();
    Member leader = rig.health().inLedger("leader").getFirst();
    rig.world()
        .network()
        .setFilter((from, _, message) ->
            !(from == leader.host()
                && message instanceof RaftAppend append
                && !append.entries().isEmpty()));
    if (deletes) {
      rig.client().delete(leader, rig.history().dataset("d"));
    } else {
      rig.client().setRetention(leader, rig.history().dataset("d"), DAY_MILLIS);
    }
    rig.world().runFor(200 * MILLIS);
    for (Member member : members) {
      copy(member, member.name(), path -> path);
    }
    copy(leader, "twin", path -> path);
    salvage(leader.name(), "twin");
    assertEquals(written, saved.size(), "a copy of the leader's folder counts as a voter");

    var catalog = salvage(members.stream().map(Member::name).toArray(String[]::new)).catalog();
    assertEquals(written, saved.size(), losses::toString);
    assertEquals(0, catalog.datasets().getFirst().retentionMillis());
    assertOnlyLoss("may never have counted");

    rig.world().network().isolate(List.of(leader.host()));
    rig.world().runFor(3 * SECONDS);
    copy(leader, "deposed", path -> path);
    for (Member member : members) {
      copy(member, "later-" + member.name(), path -> path);
    }
    copy(leader, "nameless", path -> path.equals("identity") ? null : path);
    salvage("nameless");
    assertEquals(written, saved.size(), losses::toString);
    salvage("deposed");
    assertEquals(written, saved.size(), losses::toString);
    salvage(members.stream().map(member -> "later-" + member.name()).toArray(String[]::new));
    assertEquals(written, saved.size());
    assertEquals(List.of(), losses);
  }

  @Test
  void theSegmentsOfAnUnfinishedCopyAreSaved() throws IOException {
    copy(
        "copying",
        path ->
            path.matches("intake/.*|tiles/.*/manifest")
                ? null
                : path.replaceFirst("/(\\d+\\.(segment|slab|head))", "/incoming/$1"));
    Files.write(dir.resolve("copying/tiles/1-1/incoming/99.segment"), new byte[] {1, 2, 3});
    salvage("copying");
    assertEquals(written, saved.size());
    assertFalse(losses.isEmpty());
  }

  @Test
  void theLedgerGivesTheCatalogAndTheCut() throws IOException {
    write();
    copy("nameless", path -> path.equals("identity") ? null : path);
    copy("named", path -> path);
    var catalog = salvage("nameless").catalog();
    assertEquals(List.of(), losses);
    assertEquals(salvage("named").catalog(), catalog);
    assertEquals("d", catalog.datasets().getFirst().name());
    assertTrue(catalog.cut() >= rig.history().highestCut());
  }

  /** A restore sends pages in no order, so each saved copy of a reading needs its true tags. */
  @Test
  void aResendInTheBufferLendsNoTags() throws IOException {
    finish(rig.anyNode().service().orElseThrow().declare("tagged", TAGS));
    finish(send(rig.anyNode(), 180));
    finish(send(rig.anyNode(), 44));
    copy("whole", path -> path);
    assertHeadings("180", "whole");
    copy("unordered", path -> path.startsWith("ledger/") ? null : path);
    assertHeadings("180", "unordered");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTilesTagsOutrankTheBuffersEvenIfTheyAreNull(boolean isNull) throws IOException {
    finish(rig.anyNode().service().orElseThrow().declare("tagged", TAGS));
    finish(send(rig.anyNode(), isNull ? -1 : 180));
    writeIntoFiles();
    copy("tiles", path -> path.startsWith("tiles/") ? path : null);
    finish(send(rig.anyNode(), 44));
    copy("buffer", path -> path.startsWith("tiles/") ? null : path);
    assertHeadings("44", "buffer");
    assertHeadings(isNull ? "" : "180", "buffer", "tiles");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theLowestTagsOfTheEarliestCutWinInAnyStream(int first) throws IOException {
    rig = Rig.start(new World(2), SETTINGS, 3, 3);
    rig.health().await();
    List<Member> members = rig.cluster().members();
    finish(rig.anyNode().service().orElseThrow().declare("tagged", TAGS));
    finish(send(members.get(first), -1, 200, 180, 190));
    for (Member member : members) {
      finish(send(member, 44));
    }
    for (Member member : members) {
      copy(member, member.name(), path -> path.startsWith("tiles/") ? null : path);
    }
    assertHeadings("180", members.stream().map(Member::name).toArray(String[]::new));
  }

  /** Writes the same readings with each heading, of which -1 is null. */
  private Future<?> send(Member gateway, int... headings) {
    var rows = new RowsBuilder(1);
    for (int degrees : headings) {
      for (int bus = 0; bus < BUSES; bus++) {
        rows.add("bus-" + bus, 1_700_000_000_000L, 1, 2, 3);
        rows.tagLast(TAGS.code(new int[] {1 + degrees}));
      }
    }
    var service = gateway.service().orElseThrow();
    return service.write("tagged", service.tags("tagged"), rows.build());
  }

  /** Checks every saved copy, with room for the whole buffer and for a few rows of it. */
  private void assertHeadings(String heading, String... folders) {
    for (long pieceBytes : new long[] {1 << 20, 150}) {
      var buses = new HashSet<String>();
      salvage(folders)
          .read(
              pieceBytes,
              page -> {
                for (int row = 0; row < page.rows().size(); row++) {
                  if (page.dataset().equals("tagged")) {
                    buses.add(page.rows().sensor(row));
                    assertEquals(heading, TAGS.textOf(page.rows().tag(row), 0));
                  }
                }
              },
              _ -> {});
      assertEquals(BUSES, buses.size());
    }
  }

  private void finish(Future<?> call) {
    rig.world().runFor(3 * SECONDS);
    assertEquals(Future.State.SUCCESS, call.state(), call::toString);
  }

  private void retain(long millis) {
    rig.client().setRetention(rig.anyNode(), rig.history().dataset("d"), millis);
    rig.world().runFor(200 * MILLIS);
  }

  private void write() {
    write(0);
  }

  private void write(long ageMillis) {
    for (int i = 0; i < BATCHES; i++) {
      var reading = new Reading("car", rig.world().nowMillis() - ageMillis, written++, 0, 1);
      Batch batch = rig.history().dataset("d").newBatch(List.of(reading));
      rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    }
    rig.world().runFor(SECONDS);
  }

  private void writeIntoFiles() {
    write();
    rig.world().runFor(450 * SECONDS);
  }

  private void copy(String folder, UnaryOperator<String> naming) throws IOException {
    copy(rig.anyNode(), folder, naming);
  }

  /** Copies the node's files under the names that are given them, and skips those given none. */
  private void copy(Member node, String folder, UnaryOperator<String> naming) throws IOException {
    owners.put(folder, node.host().id());
    SimDisk disk = node.host().disk();
    for (String path : disk.paths()) {
      if (!path.endsWith("chain-recent") && naming.apply(path) instanceof String name) {
        Path file = dir.resolve(folder).resolve(name);
        Files.createDirectories(file.getParent());
        Files.write(file, disk.durable().read(path, 0, (int) disk.durable().size(path)));
      }
    }
  }

  private Salvage salvage(String... names) {
    var folders = new TreeMap<String, Disk>();
    List.of(names).forEach(name -> folders.put(name, new FileDisk(dir.resolve(name))));
    saved.clear();
    losses.clear();
    var salvage = new Salvage(folders, owners);
    salvage.read(
        page -> {
          for (int row = 0; row < page.rows().size(); row++) {
            if (page.rows().sensor(row).equals("car")) {
              saved.add(page.rows().latE7()[row]);
            }
          }
        },
        loss -> losses.add(loss.what()));
    salvage.unseen().ifPresent(loss -> losses.add(loss.what()));
    return salvage;
  }

  private void assertOnlyLoss(String phrase) {
    assertEquals(1, losses.size(), losses.toString());
    assertTrue(losses.getFirst().contains(phrase), losses.getFirst());
  }
}
