package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of several clusters' series of one name, as releases before 0.6.0 have left them. */
class JoinedSeriesTest extends BackupRig {
  private final MemoryStore joined = new MemoryStore();
  private final List<Series> series = new ArrayList<>();

  /** Adds the cluster's series to the others, and starts another cluster. */
  private void loseCluster() throws IOException {
    store = new MemoryStore();
    backUp(0);
    series.addAll(newest().series());
    joined.objects.putAll(store.objects);
    store = joined;
    cluster = new MadeUpCluster();
  }

  private Map<Reading, Set<String>> restored() throws IOException {
    return copyOf(series).readings();
  }

  @Test
  void theNewestClustersTagsWin() throws IOException {
    cluster.declare("speed", "class:car,class:truck");
    Reading reading = cluster.write("speed", 1);
    loseCluster();
    cluster.declare("speed", "class:car");
    cluster.store(reading, cluster.tags("speed").code(new int[] {1}));
    loseCluster();
    assertEquals(Map.of(reading, Set.of("class:car")), restored());
  }

  @Test
  void aNamesakeWithNoTagsStripsNone() throws IOException {
    cluster.declare("speed", "class:truck");
    Reading reading = cluster.write("speed", 1);
    loseCluster();
    cluster.store(reading, 0);
    loseCluster();
    assertEquals(Set.of("class:truck"), restored().get(reading));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bearing", "heading:north", "a:x,b:x,c:x"})
  void tagsThatDoNotFitAnOlderClustersStillRestore(String tags) throws IOException {
    cluster.declare("speed", "heading,class:car");
    Reading old = cluster.write("speed", 10);
    Map<Reading, Set<String>> older = cluster.readings();
    loseCluster();
    cluster.declare("speed", tags);
    Reading recent = cluster.write("speed", 0);
    Set<String> due = cluster.readings().get(recent);
    loseCluster();
    assertEquals(due, restored().get(recent));
    assertEquals(Set.of(tags.startsWith("a:") ? "heading:359" : "class:car"), restored().get(old));
    List<Series> unfit = SavedDataset.allOf(series, _ -> true).getFirst().unfit();
    assertEquals(older, copyOf(unfit).readings());
  }

  @Test
  void aRestoreOfSomeTimesChoosesNoTagsThatTheWholeOneLeftOut() throws IOException {
    int days = 30;
    for (String tags : List.of("heading", "bearing", "")) {
      cluster.declare("speed", tags);
      cluster.write("speed", days);
      loseCluster();
      days -= 10;
    }
    long toMillis = MadeUpCluster.NOW - 25 * MadeUpCluster.DAY;
    var whole = SavedDataset.allOf(series, _ -> true).getFirst();
    var resumed = SavedDataset.allOf(series, one -> one.startMillis() < toMillis).getFirst();
    assertTrue(whole.info().tags().includes(resumed.info().tags()));
  }

  @Test
  void whatWasSetAsideIsLoadedOnlyWithItsSeries() throws IOException {
    Reading aside = cluster.write("speed", 1.01);
    Reading living = cluster.write("speed", 1);
    backUp(0);
    Series whole = newest().series().getFirst();
    HourObject one = whole.objects().getFirst();
    Series divided =
        whole.with(
            List.of(
                new HourObject(
                    one.key(),
                    one.hour(),
                    one.bytes(),
                    one.rows(),
                    0,
                    living.timeMillis(),
                    one.untilMillis(),
                    one.cut(),
                    0,
                    one.fate())));
    assertEquals(Set.of(living), copyOf(divided.livingPart().toList()).readings().keySet());
    assertEquals(Set.of(aside, living), copyOf(List.of(divided)).readings().keySet());
  }
}
