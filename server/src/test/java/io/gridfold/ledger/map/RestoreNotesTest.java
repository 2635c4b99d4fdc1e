package io.gridfold.ledger.map;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreNotesTest {
  @Test
  void aFurtherRunPushesOutTheOldestAndANoteOfNoRunIsDropped() {
    var notes = new RestoreNotes();
    for (int run = 0; run <= RestoreNotes.MOST; run++) {
      notes.add(new RestoreNote(1, "text " + run, "run" + run));
    }
    notes.add(new RestoreNote(1, "for backups", ""));
    List<String> texts = notes.all().stream().map(RestoreNote::text).toList();
    assertEquals("text 1", texts.getFirst());
    assertEquals("text " + RestoreNotes.MOST, texts.getLast());
  }
}
