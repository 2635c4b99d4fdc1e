package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.text.TagsJson;
import io.gridfold.input.text.WrittenFor;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Tags;
import org.jspecify.annotations.Nullable;

/**
 * Which dataset has a name at one cut, and its tags. Any token for that dataset may ask.
 *
 * @param id null if there is no such dataset
 * @param sinceCut the cut that made it, or 0 if that is not known
 * @param measurements null if there is no such dataset
 */
public record Declaration(
    boolean exists,
    @Nullable String id,
    long sinceCut,
    Tags tags,
    @Nullable Measurements measurements) {
  public static final Declaration MISSING = new Declaration(false, null, 0, Tags.NONE, null);

  private static final int NOT_FOUND = 404;

  static Declaration of(Gridfold client, String dataset) {
    String path = Query.of(dataset).path("tags");
    try {
      Gridfold.Reply reply = client.get(path);
      String id = reply.headers().firstValue("Gridfold-Dataset").orElse(null);
      long sinceCut = reply.headers().firstValueAsLong("Gridfold-Dataset-Since").orElse(0);
      return new Declaration(
          true,
          id,
          sinceCut,
          TagsJson.read(reply.body()),
          Measurements.of(reply.headers().firstValue("Gridfold-Measurements").orElse(""), dataset));
    } catch (GridfoldException e) {
      if (e.status() != NOT_FOUND) {
        throw e;
      }
      // A proxy's 404, or a node's for a path that it does not know, says nothing of the dataset.
      if (String.valueOf(e.getMessage()).startsWith("there is no dataset named " + dataset)) {
        return MISSING;
      }
      throw new IllegalStateException(
          "cannot learn the tags of dataset %s: %s. Any proxy must pass GET %s"
              .formatted(dataset, e.getMessage(), path),
          e);
    }
  }

  /** The {@code Content-Type} of a write that a node refuses unless this still holds. */
  public String addTo(String contentType) {
    return new WrittenFor(id, WrittenFor.digest(tags)).addTo(contentType);
  }
}
