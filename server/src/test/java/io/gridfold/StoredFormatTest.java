package io.gridfold;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.gridfold.consensus.Group;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.env.Wire;
import io.gridfold.ledger.map.ChunkKey;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Released files are read by the names in stored-fields.txt, so that list may only grow. */
class StoredFormatTest {
  private static final Map<String, String> FILES =
      Map.of(
          "io.gridfold.node.folder.Identity", "identity",
          "io.gridfold.node.folder.FolderPart$Note", "note",
          "io.gridfold.identity.Start$Newest", "starts",
          "io.gridfold.store.Manifest", "manifest",
          "io.gridfold.intake.Chunk", "chunk",
          "io.gridfold.consensus.RaftLogFile$Frame", "raft",
          "io.gridfold.ledger.cut.Entry", "entry",
          "io.gridfold.ledger.cut.LedgerState$Image", "snapshot");

  record LaterKey(int stream, long index, int filter) {}

  @Test
  void everyStoredFieldKeepsItsNameAndType() throws Exception {
    var found = new TreeSet<String>();
    for (var file : FILES.entrySet()) {
      describe(file.getValue(), Class.forName(file.getKey()), found);
    }
    try (var in = getClass().getResourceAsStream("/stored-fields.txt")) {
      List<String> listed = new String(in.readAllBytes(), UTF_8).lines().toList();
      assertEquals(
          List.of(),
          listed.stream().filter(line -> !found.contains(line)).toList(),
          "released files hold these fields, which would no longer be read");
      listed.forEach(found::remove);
      assertTrue(found.isEmpty(), "add to stored-fields.txt:\n" + String.join("\n", found));
    }
  }

  @Test
  void everyRecordThatIsReadFromAFileIsListed() {
    Set<String> decoded =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.gridfold")
                .stream()
                .flatMap(type -> type.getCodeUnits().stream())
                .filter(code ->
                    code.getMethodCallsFromSelf().stream()
                        .anyMatch(call ->
                            call.getTargetOwner().isEquivalentTo(Stored.class)
                                && call.getName().equals("decode")))
                .flatMap(code -> code.getReferencedClassObjects().stream())
                .map(literal -> literal.getValue().getName())
                .collect(toSet());
    assertEquals(FILES.keySet(), decoded);
  }

  @Test
  void anUnknownFieldIsRefusedInAFileAndInAMessage() {
    var later = new LaterKey(3, 4, 5);
    var refusal =
        assertThrows(
            IllegalArgumentException.class,
            () -> Stored.decode(Stored.encode(later), ChunkKey.class));
    assertTrue(refusal.getMessage().contains("unknown field filter"), refusal.getMessage());
    assertThrows(
        IllegalArgumentException.class, () -> Wire.decode(Wire.encode(later), ChunkKey.class));
  }

  @Test
  void aStoredSwapOfOneVoterIsReadAsAStep() {
    record Swap(String leaver, String newcomer) {}
    assertEquals(
        new Group.Step(List.of(new NodeId("a")), List.of(new NodeId("d"))),
        Stored.decode(Stored.encode(new Swap("a", "d")), Group.Step.class));
  }

  @Test
  void aLaterVersionIsRefused() {
    byte[] later = Stored.encode(new ChunkKey(3, 4), Stored.NEWEST_VERSION + 1);
    assertThrows(IllegalArgumentException.class, () -> Stored.decode(later, ChunkKey.class));
  }

  private static void describe(String path, Type type, Set<String> lines) throws Exception {
    switch (type) {
      case ParameterizedType list when list.getRawType() == List.class ->
          describe(path + "[]", list.getActualTypeArguments()[0], lines);
      case ParameterizedType map
          when map.getRawType() == Map.class && map.getActualTypeArguments()[0] == String.class ->
          describe(path + "{}", map.getActualTypeArguments()[1], lines);
      case Class<?> plain when plain == NodeId.class -> describe(path, String.class, lines);
      case Class<?> plain when plain.isRecord() -> {
        if (plain.getAnnotation(JsonIgnoreProperties.class) instanceof JsonIgnoreProperties old) {
          List.of(old.value()).forEach(name -> lines.add(path + "." + name + " ignored"));
        }
        for (RecordComponent field : plain.getRecordComponents()) {
          String name = path + "." + fixedName(field.getAccessor());
          describe(name, field.getGenericType(), lines);
          if (field.getAccessor().getAnnotation(JsonFormat.class) instanceof JsonFormat format
              && List.of(format.with()).contains(JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)) {
            describe(
                name,
                ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0],
                lines);
          }
        }
      }
      case Class<?> plain when plain.isEnum() -> {
        for (Object constant : plain.getEnumConstants()) {
          lines.add(path + " = " + fixedName(plain.getField(((Enum<?>) constant).name())));
        }
      }
      case Class<?> plain when plain.getPackageName().equals("java.lang") ->
          lines.add(path + " " + plain.getSimpleName());
      default -> throw new AssertionError(path + " has a type with no fixed format: " + type);
    }
  }

  private static String fixedName(AnnotatedElement field) {
    JsonProperty name = field.getAnnotation(JsonProperty.class);
    assertNotNull(name, field + " is stored, so it needs a name in a @JsonProperty");
    assertTrue(!name.value().isEmpty(), field + " needs a name of its own");
    return name.value();
  }
}
