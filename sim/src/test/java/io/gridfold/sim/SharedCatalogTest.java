package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.reading.Tags;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every bad row of a tagged dataset asks for the catalog, which may be megabytes. */
class SharedCatalogTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 3);

  @Test
  void allWhoAskShareTheList() {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    Service service = scene.nodes().getFirst().service().orElseThrow();
    for (String text : new String[] {"class:car", "class:car,class:bus"}) {
      await(service.declare("tagged", Tags.parse(text)));
      Service.Catalog first = await(service.datasets());
      assertEquals(text, first.tags("tagged").text());

      assertSame(first.datasets(), await(service.datasets()).datasets());
    }
  }

  @Test
  void tagsThatAreInUseAreNotReadAgain() {
    assertSame(Tags.parse("shared:once"), Tags.parse("shared:once"));
  }

  private <T> T await(CompletableFuture<T> future) {
    assertTrue(scene.world.runUntil(future::isDone, 5 * SECONDS));
    return future.join();
  }
}
