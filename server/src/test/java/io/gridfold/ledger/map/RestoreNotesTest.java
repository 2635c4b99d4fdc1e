package io.gridfold.ledger.map;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreNotesTest {
  @Test
  void aFurtherRunPushesOutTheOldestRunAndNoNoteForBackups() {
    var notes = new RestoreNotes();
    notes.add(new RestoreNote(1, "for backups", ""));
    for (int run = 0; run <= RestoreNotes.MOST_OF_A_KIND; run++) {
      notes.add(new RestoreNote(1, "text " + run, "run" + run));
    }
    List<String> texts = notes.all().stream().map(RestoreNote::text).toList();
    assertEquals(List.of("for backups", "text 1"), texts.subList(0, 2));
    assertEquals("text " + RestoreNotes.MOST_OF_A_KIND, texts.getLast());
  }
}
