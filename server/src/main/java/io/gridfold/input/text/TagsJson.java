package io.gridfold.input.text;

import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tags as users declare them: {@code {"heading": "angle", "class": ["car", "truck"]}}. An integer
 * in a list stands for its text.
 */
public final class TagsJson {
  private static final String ANGLE = "angle";
  private static final String FORM =
      "tags must look like {\"heading\": \"angle\", \"class\": [\"car\", \"truck\"]}";

  private TagsJson() {}

  public static ObjectNode write(Tags tags) {
    ObjectNode all = JsonNodeFactory.instance.objectNode();
    for (Tag tag : tags.list()) {
      if (tag.isAngle()) {
        all.put(tag.key(), ANGLE);
      } else {
        tag.names().forEach(all.putArray(tag.key())::add);
      }
    }
    return all;
  }

  /** Gives the same tags, though not the same codes, or throws {@link BadInputException}. */
  public static Tags read(JsonNode all) {
    if (!all.isObject()) {
      throw new BadInputException(FORM);
    }
    try {
      return Tags.of(all.propertyStream().map(one -> tag(one.getKey(), one.getValue())).toList());
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()));
    }
  }

  private static Tag tag(String key, JsonNode kind) {
    if (kind.isString() && kind.asString().equals(ANGLE)) {
      return Tag.angle(key);
    }
    if (!kind.isArray()
        || kind.isEmpty()
        || !kind.valueStream().allMatch(name -> name.isString() || name.isIntegralNumber())) {
      throw new BadInputException(FORM);
    }
    return new Tag(key, kind.valueStream().map(JsonNode::asString).toList());
  }
}
