package io.gridfold.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.reading.Tags;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a command's write was made for, which it says in its {@code Content-Type}. The command has
 * dropped every column that was no tag then, so the rows suit no other dataset or declaration.
 *
 * @param datasetId null if any dataset of that name will do
 * @param tagsDigest null if any declaration will do
 */
public record WrittenFor(@Nullable String datasetId, @Nullable String tagsDigest) {
  public static final WrittenFor ANY = new WrittenFor(null, null);

  private static final Pattern PARAMETERS =
      Pattern.compile("(?:; tags=(\\w++))?(?:; dataset=(\\w*+))?$");

  public static WrittenFor of(String contentType) {
    if (contentType.indexOf(';') < 0) {
      return ANY;
    }
    Matcher found = PARAMETERS.matcher(contentType);
    return found.find() ? new WrittenFor(found.group(2), found.group(1)) : ANY;
  }

  /** The same for equal tags, in whichever steps they were declared. */
  public static String digest(Tags tags) {
    byte[] declared = TagsJson.write(tags).toString().getBytes(UTF_8);
    return UUID.nameUUIDFromBytes(declared).toString().replace("-", "");
  }

  public String addTo(String contentType) {
    return contentType
        + (tagsDigest == null ? "" : "; tags=" + tagsDigest)
        + (datasetId == null ? "" : "; dataset=" + datasetId);
  }

  /** Takes null for a dataset that does not exist. */
  public boolean suitsDataset(@Nullable Integer id) {
    return datasetId == null || (id != null && datasetId.equals(id.toString()));
  }

  public boolean suits(Tags tags) {
    return tagsDigest == null || tagsDigest.equals(digest(tags));
  }
}
