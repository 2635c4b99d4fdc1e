package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import io.gridfold.input.text.TagsJson;
import io.gridfold.reading.Tags;
import tools.jackson.databind.JsonNode;

/** Asks a cluster for a dataset's tags, which any token for that dataset may. */
public final class DeclaredTags {

  private DeclaredTags() {}

  /** A dataset that does not exist has none. */
  public static Tags of(Gridfold client, String dataset) {
    return Declaration.of(client, dataset).tags();
  }

  /** Adds whatever the dataset lacks of these. */
  static JsonNode add(Gridfold client, String dataset, Tags tags) {
    String all = TagsJson.write(of(client, dataset).joinedWith(tags)).toString();
    return client.request("PUT", Query.of(dataset).path("tags"), all);
  }
}
