package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.text.BadInputException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The Avro schemas of a schema registry, asked for as its own readers ask. An id is unique only
 * within one of its contexts, which it finds by the topic's subject. Each schema is fetched once.
 * One thread uses it.
 */
final class SchemaRegistry {
  /** A zero, and the schema's id. */
  static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /**
   * A registry's nodes only follow a log, so one may lack for so long what another has given out.
   */
  static final Duration MOST_LAG = Duration.ofMinutes(1);

  private static final int MOST_REFERENCES = 1000;

  /** Junk may have any id. */
  private static final int MOST_GIVEN_UP = 10_000;

  private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]*:");

  private record Id(String topic, int number) {}

  /**
   * For records that were all sent before it was made. So an id that the registry lacks for one of
   * them is lacking for all, though it may be there for later ones.
   */
  final class Lookup {
    private final Map<Id, RuntimeException> faults = new HashMap<>();
    private final long madeMillis = System.currentTimeMillis();
    private final long leastWaitMillis = madeMillis < impatientUntilMillis ? 0 : lagMillis / 10;

    /**
     * Waits while the registry is down, or may be behind. Throws {@link BadInputException} if the
     * id is of no Avro, and {@link SoundRecordException} if its schema cannot be read.
     */
    Shape.OfAvro of(int number, Origin origin) {
      var id = new Id(origin.topic(), number);
      if (known.get(id) instanceof Shape.OfAvro shape) {
        return shape;
      }
      String start = "schema " + number + " of the registry: ";
      if (!faults.containsKey(id)) {
        try {
          var shape = new Shape.OfAvro(fetch(id, givenUp.contains(id) ? 0 : untilMillis(origin)));
          known.put(id, shape);
          return shape;
        } catch (BadInputException e) {
          faults.put(id, new BadInputException(start + e.reason()));
        } catch (SoundRecordException e) {
          faults.put(id, new SoundRecordException(start + e.reason()));
        }
        if (leastWaitMillis > 0 && !givenUp.contains(id)) {
          impatientUntilMillis = System.currentTimeMillis() + lagMillis;
        }
        if (givenUp.size() < MOST_GIVEN_UP) {
          givenUp.add(id);
        }
      }
      throw faults.get(id);
    }

    /** A record's time may be its event's, so an old one gets a tenth of the patience. */
    private long untilMillis(Origin origin) {
      return Math.clamp(
          Math.min(origin.sentMillis(), madeMillis) + lagMillis,
          madeMillis + leastWaitMillis,
          madeMillis + lagMillis);
    }
  }

  private final RegistryCalls calls;
  private final long lagMillis;
  private final Map<Id, Shape.OfAvro> known = new HashMap<>();

  /** It has waited for these in vain, so it asks for them only once in each lookup. */
  private final Set<Id> givenUp = new HashSet<>();

  /** After a wait in vain, old records get none for a while, or junk would cost every batch one. */
  private long impatientUntilMillis;

  SchemaRegistry(RegistryCalls calls, Duration mostLag) {
    this.calls = calls;
    lagMillis = mostLag.toMillis();
  }

  static int id(byte[] record) {
    if (record.length < PREFIX_BYTES || record[0] != 0) {
      throw new BadInputException(
          "the record does not begin with a zero byte and a schema's id. For Avro with no such"
              + " prefix, give --schema in place of --schema-registry");
    }
    return ByteBuffer.wrap(record).getInt(1);
  }

  Lookup lookup() {
    return new Lookup();
  }

  private Schema fetch(Id id, long untilMillis) {
    String path = "/schemas/ids/" + id.number;
    // Producers that name subjects after their records have none for the topic.
    Supplier<Optional<JsonNode>> question =
        id.topic.isEmpty()
            ? () -> calls.get(path)
            : () ->
                calls
                    .get(path + "?subject=" + encoded(id.topic + "-value"))
                    .or(() -> calls.get(path));
    JsonNode found =
        calls
            .await(path, question, untilMillis)
            .orElseThrow(() -> new BadInputException("it does not know " + path));
    String type = found.path("schemaType").asString("AVRO");
    if (!type.equals("AVRO") && !found.path("schemaType").isNull()) {
      throw new BadInputException("its type is " + printable(type, 20) + ", not AVRO");
    }
    var texts = new ArrayList<String>();
    collect(found, new HashSet<>(), texts, untilMillis);
    try {
      return AvroDecoder.parse(texts);
    } catch (BadInputException e) {
      throw new SoundRecordException(e.reason());
    }
  }

  /**
   * Adds a schema's text after those of all that it refers to. Of two versions of a type the first
   * that is met counts, as it did for the writer.
   *
   * @param met the names and the paths of the references so far
   */
  private void collect(JsonNode schema, Set<String> met, List<String> texts, long untilMillis) {
    Matcher context = CONTEXT.matcher(schema.path("subject").asString(""));
    for (JsonNode reference : schema.path("references")) {
      String subject = reference.path("subject").asString("");
      boolean takesContext = context.lookingAt() && !CONTEXT.matcher(subject).lookingAt();
      // A retired version is only marked as deleted, so that its records stay readable.
      String path =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(
                  encoded(takesContext ? context.group() + subject : subject),
                  reference.path("version").asInt(-1));
      if (!met.add("name " + reference.path("name").asString(path)) || !met.add(path)) {
        continue;
      }
      if (met.size() > 2 * MOST_REFERENCES) {
        throw new SoundRecordException("it has over " + MOST_REFERENCES + " references");
      }
      JsonNode found =
          calls
              .await(path, () -> calls.get(path), untilMillis)
              .orElseThrow(
                  () -> new SoundRecordException("it does not know the reference " + path));
      collect(found, met, texts, untilMillis);
    }
    texts.add(schema.path("schema").asString());
  }

  private static String encoded(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }
}
