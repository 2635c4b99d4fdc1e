package io.gridfold.cli.repository;

import io.gridfold.cli.text.TextFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/** How to reach a repository, as a picocli mixin. */
public final class StoreOptions {
  private static final String ID = "aws_access_key_id";
  private static final String SECRET = "aws_secret_access_key";
  private static final Pattern ODD_PREFIX = Pattern.compile("s3://.*(//[^/].*|/\\.\\.?(/.*)?)");

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "An S3 server other than Amazon's.")
  private @Nullable URI endpoint;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "The bucket's region. Default: the variable AWS_REGION, or us-east-1.")
  private String region = System.getenv().getOrDefault("AWS_REGION", "us-east-1");

  @Option(
      names = "--credentials-file",
      paramLabel = "FILE",
      description =
          "An AWS credentials file, with a profile [default]. Default: the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  private @Nullable Path credentialsFile;

  /** Whether a name that is to be read is a repository's, and not a single file's. */
  public static boolean namesRepository(String name) {
    return name.contains("://") || Files.isDirectory(Path.of(name));
  }

  public Repository open(String name) throws IOException {
    if (name.startsWith(S3Store.SCHEME)) {
      if (endpoint != null && !endpoint.toString().matches("https?://.+")) {
        throw new IOException("--endpoint must begin with https:// or http://, but is " + endpoint);
      }
      var repository = new Repository(new S3Store(name, endpoint, region, credentials()));
      if (ODD_PREFIX.matcher(name).matches() && repository.newestBackup() == 0) {
        repository.close();
        throw new IOException(
            name
                + " holds no backup, and none is begun under a prefix with //, /./ or /../, which some servers change. Give the name without");
      }
      return repository;
    }
    if (name.contains(":/") || endpoint != null || credentialsFile != null) {
      throw new IOException(
          "a repository is a folder, or s3://BUCKET/PREFIX, which alone takes --endpoint and --credentials-file; but got "
              + name);
    }
    return new Repository(new FolderStore(Path.of(name)));
  }

  private AwsCredentials credentials() throws IOException {
    Map<String, String> keys = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    keys.putAll(credentialsFile == null ? System.getenv() : profileIn(credentialsFile));
    String id = keys.getOrDefault(ID, "").strip();
    String secret = keys.getOrDefault(SECRET, "").strip();
    String session = keys.getOrDefault("aws_session_token", "").strip();
    if (id.isEmpty() || secret.isEmpty()) {
      throw new IOException(
          credentialsFile == null
              ? "S3 needs credentials. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give --credentials-file"
              : "%s needs a line [default], and below it %s = ... and %s = ..."
                  .formatted(credentialsFile, ID, SECRET));
    }
    return session.isEmpty()
        ? AwsBasicCredentials.create(id, secret)
        : AwsSessionCredentials.create(id, secret, session);
  }

  private static Map<String, String> profileIn(Path file) throws IOException {
    try {
      return ProfileFile.builder()
          .type(ProfileFile.Type.CREDENTIALS)
          .content(TextFile.read(file))
          .build()
          .profile("default")
          .map(Profile::properties)
          .orElse(Map.of());
    } catch (IllegalArgumentException _) {
      return Map.of();
    }
  }
}
