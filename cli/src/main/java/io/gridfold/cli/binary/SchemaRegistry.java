package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.text.BadInputException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The Avro schemas of a schema registry, by their ids. Each is fetched once. One thread uses it.
 */
final class SchemaRegistry {
  /** A zero, and the schema's id. */
  static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private static final int MOST_REFERENCES = 1000;

  /**
   * For records that were all sent before it was made. So an id that the registry lacks for one of
   * them is lacking for all, though it may be there for later ones.
   */
  final class Lookup {
    private final Map<Integer, BadInputException> faults = new HashMap<>();

    /**
     * Waits while the registry is down. Throws {@link BadInputException} if it has no such Avro.
     */
    Schema of(int id) {
      if (faults.get(id) instanceof BadInputException fault) {
        throw fault;
      }
      try {
        return known.computeIfAbsent(id, SchemaRegistry.this::fetch);
      } catch (BadInputException e) {
        var fault = new BadInputException("schema " + id + " of the registry: " + e.reason());
        faults.put(id, fault);
        throw fault;
      }
    }
  }

  private final RegistryCalls calls;
  private final Map<Integer, Schema> known = new HashMap<>();

  SchemaRegistry(RegistryCalls calls) {
    this.calls = calls;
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

  private Schema fetch(int id) {
    var texts = new ArrayList<String>();
    collect("/schemas/ids/" + id, new HashSet<>(), texts);
    return AvroDecoder.parse(texts);
  }

  /** Adds a schema's text after those of all that it refers to. */
  private void collect(String path, Set<String> asked, List<String> texts) {
    if (!asked.add(path)) {
      return;
    }
    if (asked.size() > MOST_REFERENCES) {
      throw new BadInputException("it has over " + MOST_REFERENCES + " references");
    }
    JsonNode found =
        calls.get(path).orElseThrow(() -> new BadInputException("it does not know " + path));
    String type = found.path("schemaType").asString("AVRO");
    if (!type.equals("AVRO") && !found.path("schemaType").isNull()) {
      throw new BadInputException("its type is " + printable(type, 20) + ", not AVRO");
    }
    for (JsonNode reference : found.path("references")) {
      String subject = URLEncoder.encode(reference.path("subject").asString(""), UTF_8);
      collect(
          "/subjects/"
              + subject.replace("+", "%20")
              + "/versions/"
              + reference.path("version").asInt(-1),
          asked,
          texts);
    }
    texts.add(found.path("schema").asString());
  }
}
