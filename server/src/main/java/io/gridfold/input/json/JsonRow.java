package io.gridfold.input.json;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.Hemispheres;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.ReferenceSystem;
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

  /** What the object is. */
  enum Kind {
    ROW,
    FEATURE,
    /** Its objects and arrays may be about anything, so they compete for no field. */
    OUTER
  }

  final InputKey root;
  private final InputOptions options;
  private final RowDraft draft;
  private final boolean feature;
  private final boolean outer;
  private @Nullable String crsFault;

  JsonRow(InputOptions options, RowDraft draft, Kind kind) {
    this.options = options;
    this.draft = draft;
    feature = kind == Kind.FEATURE;
    outer = kind == Kind.OUTER;
    root =
        InputKey.forAll(
            options, own -> feature ? InputKey.feature(own.names) : InputKey.row(own.names));
  }

  /** Reads the current value, and gives what is wrong with it as a whole. */
  @Nullable String read(JsonParser parser) {
    return readKeys(parser) instanceof String fault ? fault : finish();
  }

  /** Reads the current value's keys, or says why it has none. */
  @Nullable String readKeys(JsonParser parser) {
    begin();
    boolean array = parser.currentToken() == JsonToken.START_ARRAY;
    if (parser.currentToken() != JsonToken.START_OBJECT && !(array && options.names.arePlaces())) {
      parser.skipChildren();
      return "a reading must be a JSON object"
          + (array && !feature
              ? "; for an array, name each field's place, from 0, as in sensor=0, time=3, lon=5 and lat=6"
              : "");
    }
    readValue(parser, root, false);
    return null;
  }

  void begin() {
    draft.discard();
    crsFault = null;
  }

  /** Reads the current value, whose key this is. */
  void readValue(JsonParser parser, InputKey key) {
    readValue(
        parser,
        key,
        parser.currentToken().isStructStart()
            && parser.currentName() instanceof String name
            && Hemispheres.tiesToPosition(name));
  }

  /** An enclosing key can tie a letter to a coordinate, but cannot excuse it. */
  private void readValue(JsonParser parser, InputKey key, boolean inPosition) {
    JsonToken token = parser.currentToken();
    boolean isRead =
        !(outer && token.isStructStart())
            && draft.offer(key, (own, field) -> readField(own, field, parser));
    // GeoJSON's coordinates always have their signs.
    if (!isRead && !feature && options.checksHemispheres && token == JsonToken.VALUE_STRING) {
      char[] text = parser.getStringCharacters();
      int from = parser.getStringOffset();
      int letters = Hemispheres.of(text, from, from + parser.getStringLength());
      if (letters != 0
          && (inPosition
              || !(parser.currentName() instanceof String name)
              || Hemispheres.mayBeUnder(name))) {
        draft.passUnread(letters);
      }
    }
    if (key.equals(InputKey.CRS)) {
      checkCrs(parser);
    } else if (key.inner() == null) {
      parser.skipChildren();
    } else if (token == JsonToken.START_OBJECT) {
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        InputKey member = key.inside(name);
        boolean isOpened = parser.nextToken().isStructStart() && member.inner() != null;
        readValue(parser, member, inPosition || (isOpened && Hemispheres.tiesToPosition(name)));
      }
    } else if (token == JsonToken.START_ARRAY) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        readValue(parser, key.inside(Integer.toString(index)), inPosition);
      }
    }
  }

  /** Moves from a member's name to its value, and gives that name, or an element's index. */
  static String nextKey(JsonParser parser, int index) {
    if (parser.currentToken() != JsonToken.PROPERTY_NAME) {
      return Integer.toString(index);
    }
    String name = parser.currentName();
    parser.nextToken();
    return name;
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
    int missing = options.missingKeysBeside(draft.held());
    if (feature && (missing & (Field.LAT.bit() | Field.LON.bit())) != 0) {
      return NOT_A_POINT;
    }
    String noun = feature ? "property" : "key";
    if (missing != 0) {
      return options.names.missing(Field.first(missing), noun);
    }
    return draft.further.lackedKey(noun) instanceof String fault ? fault : draft.settle();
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
