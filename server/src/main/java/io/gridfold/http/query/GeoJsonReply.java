package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.text.Json;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Prints a query's features as they were sent, each with its last window among its properties. It
 * reads the body a second time, so that no tree of it is held. Any thread may call.
 */
record GeoJsonReply(
    Features features,
    Windows windows,
    List<String> extraNames,
    IntFunction<PlaceFigures> ofPlace) {
  /** A reply that is sent as the next query has these replaced. */
  private static final Set<String> FIGURES =
      Set.of("from", "to", "count", "sum", "avg", "min", "max");

  byte[] print(Service.Answer answer) {
    return Json.object(out -> {
      out.writeStringProperty("type", "FeatureCollection");
      out.writeNumberProperty("cut", answer.cut());
      out.writeArrayPropertyStart("features");
      try (JsonParser in = beforeFirstFeature()) {
        for (int place = 0; place < features.all.size(); place++) {
          in.nextToken();
          writeFeature(in, out, place);
        }
      } catch (JacksonException e) {
        // The first reading passed over the text of other properties.
        throw Json.refusal(e);
      }
      out.writeEndArray();
      Figures.writeStats(out, answer);
    });
  }

  private JsonParser beforeFirstFeature() {
    JsonParser in = Json.parser(features.text);
    in.nextToken();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      if (in.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
        return in;
      }
      in.skipChildren();
    }
    in.close();
    return Json.parser(features.text);
  }

  private void writeFeature(JsonParser in, JsonGenerator out, int place) {
    out.writeStartObject();
    boolean hasProperties = false;
    if (features.all.get(place).isBareGeometry()) {
      copy(in, out.writeStringProperty("type", "Feature").writeName("geometry"));
    } else {
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        JsonToken value = in.nextToken();
        if (!name.equals("properties")) {
          copy(in, out.writeName(name));
        } else if (value == JsonToken.START_OBJECT) {
          hasProperties = true;
          copyOwnProperties(in, out.writeObjectPropertyStart(name));
          endProperties(out, place);
        } else {
          in.skipChildren();
        }
      }
    }
    if (!hasProperties) {
      endProperties(out.writeObjectPropertyStart("properties"), place);
    }
    out.writeEndObject();
  }

  private void copyOwnProperties(JsonParser in, JsonGenerator out) {
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      if (FIGURES.contains(name)
          || extraNames.contains(name)
          || (windows.fold() != null && name.equals("slot"))) {
        in.skipChildren();
      } else {
        copy(in, out.writeName(name));
      }
    }
  }

  private void endProperties(JsonGenerator out, int place) {
    if (windows.count() > 0) {
      windows.writeLabel(out, windows.count() - 1);
      ofPlace.apply(place).write(out, windows.count() - 1);
    }
    out.writeEndObject();
  }

  /** Copies the current value. Jackson's own way would pass its numbers through doubles. */
  private static void copy(JsonParser in, JsonGenerator out) {
    for (int depth = 0; ; in.nextToken()) {
      JsonToken token = in.currentToken();
      if (token.isNumeric()) {
        out.writeNumber(in.getStringCharacters(), in.getStringOffset(), in.getStringLength());
      } else {
        out.copyCurrentEvent(in);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        return;
      }
    }
  }
}
