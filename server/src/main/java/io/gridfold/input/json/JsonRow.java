package io.gridfold.input.json;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.Hemispheres;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyChoice;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.ReferenceSystem;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Takes one object's tokens into a {@link RowDraft}. Numbers are taken as their digits, so a 64-bit
 * id or a long decimal never passes through a double. One thread uses it.
 */
final class JsonRow {
  private static final String NOT_A_POINT =
      "a reading must be a Feature whose geometry is a Point, as [longitude, latitude]";

  final InputKey root;
  private final InputOptions options;
  private final RowDraft draft;
  private final boolean feature;
  private final KeyChoice choice = new KeyChoice();
  private @Nullable String crsFault;

  JsonRow(InputOptions options, RowDraft draft, boolean feature) {
    this.options = options;
    this.draft = draft;
    this.feature = feature;
    root =
        InputKey.forAll(
            options, own -> feature ? InputKey.feature(own.names) : InputKey.row(own.names));
  }

  /** Reads the current value, and gives what is wrong with it as a whole. */
  @Nullable String read(JsonParser parser) {
    return read(parser, List.of());
  }

  /** The same, with values of its outer object for the fields that it has no key for. */
  @Nullable String read(JsonParser parser, List<OuterObject.Value> shared) {
    begin();
    boolean array = parser.currentToken() == JsonToken.START_ARRAY;
    if (parser.currentToken() != JsonToken.START_OBJECT && !(array && options.names.arePlaces())) {
      parser.skipChildren();
      return "a reading must be a JSON object"
          + (array && !feature
              ? "; for an array, name each field's place, from 0, as in sensor=0, time=3, lon=5 and lat=6"
              : "");
    }
    readValue(parser, root);
    int own = choice.seen();
    for (OuterObject.Value value : shared) {
      if ((value.key().match().fields() & own) == 0) {
        try (JsonParser outer = JsonTokens.parserOf(value.json())) {
          outer.nextToken();
          readValue(outer, value.key());
        }
      }
    }
    return finish();
  }

  /** The mask of the fields that the latest row had a key for. */
  int seen() {
    return choice.seen();
  }

  void begin() {
    draft.discard();
    choice.beginRow();
    crsFault = null;
  }

  /** Reads the current value, whose key this is. */
  void readValue(JsonParser parser, InputKey key) {
    int fields = choice.offer(key);
    boolean isReadFurther =
        !key.further().isEmpty()
            && draft.further.offer(key, (further, field) -> readField(further, field, parser));
    // GeoJSON's coordinates always have their signs.
    if (fields == 0
        && !isReadFurther
        && !feature
        && options.checksHemispheres
        && parser.currentToken() == JsonToken.VALUE_STRING) {
      char[] text = parser.getStringCharacters();
      int from = parser.getStringOffset();
      int until = from + parser.getStringLength();
      if (Hemispheres.of(text, from, until) != 0) {
        // An outer key can tie it to a coordinate, but cannot excuse it.
        boolean excused =
            parser.currentName() != null && !Hemispheres.mayBeUnder(parser.currentName());
        String path = excused ? parser.streamReadContext().pathAsPointer().toString() : null;
        draft.passUnread(path, text, from, until);
      }
    }
    for (int won = fields; won != 0; won &= won - 1) {
      readField(draft, Field.first(won), parser);
    }
    if (key.equals(InputKey.CRS)) {
      checkCrs(parser);
    } else if (key.inner() == null) {
      parser.skipChildren();
    } else if (parser.currentToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        readValue(parser, key.inside(name));
      }
    } else if (parser.currentToken() == JsonToken.START_ARRAY) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        readValue(parser, key.inside(Integer.toString(index)));
      }
    }
  }

  private void checkCrs(JsonParser parser) {
    try {
      ReferenceSystem.requireWgs84(parser);
    } catch (BadInputException e) {
      crsFault = e.reason();
    }
  }

  /** Gives what is wrong with the object as a whole. */
  @Nullable String finish() {
    if (draft.lacksValues()) {
      return null;
    }
    if (crsFault != null) {
      return crsFault;
    }
    int missing = options.missingKeysBeside(choice.seen());
    if (feature && (missing & (Field.LAT.bit() | Field.LON.bit())) != 0) {
      return NOT_A_POINT;
    }
    String noun = feature ? "property" : "key";
    if (missing != 0) {
      return options.names.missing(Field.first(missing), noun);
    }
    return draft.further.lackedKey(noun) instanceof String fault ? fault : draft.settle(choice);
  }

  private void readField(RowDraft draft, Field field, JsonParser parser) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_STRING
        || token == JsonToken.VALUE_NUMBER_INT
        || (token == JsonToken.VALUE_NUMBER_FLOAT && !field.isOfSensor())) {
      char[] text = parser.getStringCharacters();
      int from = parser.getStringOffset();
      int until = from + parser.getStringLength();
      if (token == JsonToken.VALUE_STRING) {
        draft.set(field, text, from, until);
      } else {
        draft.setNumber(field, text, from, until);
      }
    } else if (token == JsonToken.VALUE_NULL && (field.bit() & Field.OWN) != 0) {
      draft.setNull(field, "must be text or a number, not null");
    } else if (token.isBoolean() && field.tag() >= 0) {
      char[] word = parser.getString().toCharArray();
      draft.set(field, word, 0, word.length);
    } else if (feature && (field == Field.LAT || field == Field.LON)) {
      draft.fail(field, NOT_A_POINT);
    } else if (field == Field.POSITION) {
      draft.fail(
          field,
          "position must be text such as \"52.52,13.40\"; name the parts of an array or object"
              + " with lat=KEY.1 and lon=KEY.0, in the order that they have");
    } else {
      String found = token.isStructStart() ? "an object or array" : parser.getString();
      String wanted = field.isOfSensor() ? "an integer" : "a number";
      draft.fail(
          field,
          draft.options.names.title(field) + " must be text or " + wanted + ", not " + found);
    }
  }
}
