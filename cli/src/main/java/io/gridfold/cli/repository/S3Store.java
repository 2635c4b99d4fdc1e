package io.gridfold.cli.repository;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects under an S3 prefix. The SDK is told its endpoint, region and credentials, and reads no
 * profile, so it asks no other host for any of them.
 */
public final class S3Store implements ObjectStore {
  public static final String SCHEME = "s3://";
  private static final int MOST_ATTEMPTS = 8;
  private static final String NO_SUCH_UPLOAD = "NoSuchUpload";
  private static final Set<String> REFUSED_CREDENTIALS =
      Set.of("AccessDenied", "InvalidAccessKeyId", "SignatureDoesNotMatch");

  private final S3Client s3;
  private final String bucket;
  private final String prefix;
  private final String region;

  /** With no endpoint, it is that of Amazon's region. */
  public S3Store(String url, @Nullable URI endpoint, String region, AwsCredentials credentials) {
    String[] names = url.substring(SCHEME.length()).replaceAll("/+$", "").split("/", 2);
    bucket = names[0];
    prefix = names.length == 1 ? "" : names[1] + "/";
    this.region = region;
    if (bucket.isEmpty()) {
      throw new IllegalArgumentException(url + " names no bucket; give s3://BUCKET/PREFIX");
    }
    var builder =
        S3Client.builder()
            .httpClientBuilder(
                UrlConnectionHttpClient.builder().connectionTimeout(Duration.ofSeconds(10)))
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(all ->
                all.defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(retries ->
                        retries.maxAttempts(MOST_ATTEMPTS).retryOnException(S3Store::mayPass)))
            .region(Region.of(region))
            .credentialsProvider(StaticCredentialsProvider.create(credentials))
            // Not every server knows the newer checksums, and all know MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    s3 =
        (endpoint == null ? builder : builder.endpointOverride(endpoint).forcePathStyle(true))
            .build();
  }

  @Override
  public NavigableMap<String, Long> list(String folder) throws IOException {
    return sizes(folder + "/");
  }

  private NavigableMap<String, Long> sizes(String start) throws IOException {
    return call(
        "list",
        start,
        () -> {
          var sizes = new TreeMap<String, Long>();
          s3.listObjectsV2Paginator(ask -> ask.bucket(bucket).prefix(prefix + start))
              .contents()
              .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
          return sizes;
        });
  }

  @Override
  public byte[] read(String key, long offset, int length) throws IOException {
    try {
      String range = "bytes=" + offset + "-" + (offset + length - 1);
      return s3.getObjectAsBytes(ask -> ask.bucket(bucket).key(prefix + key).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(this + "/" + key);
    } catch (SdkException | UncheckedIOException e) {
      if (statusOf(e) == 416) {
        return new byte[0];
      }
      if (codeOf(e).equals("InvalidObjectState")) {
        throw new ArchivedException(this + "/" + key, e);
      }
      throw failure("read", key, e);
    }
  }

  @Override
  public Upload upload(String key) {
    return new Multipart(key);
  }

  /** An object of one piece takes a single request. */
  private final class Multipart implements Upload {
    private final String key;
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String id;
    private long bytes;

    Multipart(String key) {
      this.key = key;
    }

    @Override
    public void append(byte[] piece) throws IOException {
      if (id == null) {
        id =
            call(
                    "write",
                    key,
                    () -> s3.createMultipartUpload(ask -> ask.bucket(bucket).key(prefix + key)))
                .uploadId();
      }
      int number = parts.size() + 1;
      var sent =
          call(
              "write",
              key,
              () ->
                  s3.uploadPart(
                      ask ->
                          ask.bucket(bucket)
                              .key(prefix + key)
                              .uploadId(id)
                              .partNumber(number)
                              .contentMD5(Md5Utils.md5AsBase64(piece)),
                      RequestBody.fromBytes(piece)));
      parts.add(CompletedPart.builder().partNumber(number).eTag(sent.eTag()).build());
      bytes += piece.length;
    }

    @Override
    public void finish(byte[] piece) throws IOException {
      if (id == null) {
        call("write", key, () -> put(key, piece, null));
        return;
      }
      if (piece.length > 0) {
        append(piece);
      }
      try {
        call(
            "write",
            key,
            () ->
                s3.completeMultipartUpload(ask ->
                    ask.bucket(bucket)
                        .key(prefix + key)
                        .uploadId(id)
                        .multipartUpload(all -> all.parts(parts))));
      } catch (IOException e) {
        // An earlier try whose reply was lost may have ended the upload.
        if (!codeOf(e.getCause()).equals(NO_SUCH_UPLOAD) || !isWhole()) {
          throw e;
        }
      }
      id = null;
    }

    /** No other upload has this key, so the size tells. */
    private boolean isWhole() throws IOException {
      return sizes(key).getOrDefault(key, -1L) == bytes;
    }

    @Override
    public void close() throws IOException {
      if (id != null) {
        abort(key, id);
      }
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    try {
      put(key, bytes, "*");
      return true;
    } catch (SdkException | UncheckedIOException e) {
      if (statusOf(e) == 412) {
        return holds(key, bytes);
      }
      throw failure("write", key, e);
    }
  }

  /** An earlier try of the very request that was refused may have got through. */
  private boolean holds(String key, byte[] bytes) throws IOException {
    try {
      return Arrays.equals(bytes, read(key, 0, bytes.length + 1));
    } catch (ArchivedException _) {
      return false;
    }
  }

  private PutObjectResponse put(String key, byte[] bytes, @Nullable String unlessMatch) {
    return s3.putObject(
        ask ->
            ask.bucket(bucket)
                .key(prefix + key)
                .ifNoneMatch(unlessMatch)
                .contentMD5(Md5Utils.md5AsBase64(bytes)),
        RequestBody.fromBytes(bytes));
  }

  @Override
  public void delete(String key) throws IOException {
    remove(
        "delete",
        "NoSuchKey",
        key,
        () -> s3.deleteObject(ask -> ask.bucket(bucket).key(prefix + key)));
  }

  @Override
  public void discardUploads(String folder, Predicate<String> abandoned) throws IOException {
    var uploads =
        call(
            "list the uploads in",
            folder,
            () ->
                s3
                    .listMultipartUploadsPaginator(
                        ask -> ask.bucket(bucket).prefix(prefix + folder + "/"))
                    .uploads()
                    .stream()
                    .toList());
    for (MultipartUpload upload : uploads) {
      String key = upload.key().substring(prefix.length());
      if (abandoned.test(key)) {
        abort(key, upload.uploadId());
      }
    }
  }

  private void abort(String key, String id) throws IOException {
    remove(
        "discard",
        NO_SUCH_UPLOAD,
        key,
        () -> s3.abortMultipartUpload(ask -> ask.bucket(bucket).key(prefix + key).uploadId(id)));
  }

  /** What is gone already may have been removed by an earlier try, whose reply was lost. */
  private void remove(String verb, String codeIfGone, String key, Supplier<?> request)
      throws IOException {
    try {
      call(verb, key, request);
    } catch (IOException e) {
      if (!codeOf(e.getCause()).equals(codeIfGone)) {
        throw e;
      }
    }
  }

  private <T> T call(String verb, String key, Supplier<T> request) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.get();
      } catch (SdkException | UncheckedIOException e) {
        // A reply that breaks off before its first byte passes the SDK's own retries by.
        if (e instanceof SdkException || attempt == MOST_ATTEMPTS) {
          throw failure(verb, key, e);
        }
      }
    }
  }

  private IOException failure(String verb, String key, RuntimeException e) {
    String cause =
        e instanceof S3Exception refusal && refusal.awsErrorDetails().errorMessage() != null
            ? refusal.awsErrorDetails().errorMessage()
                + " ("
                + refusal.awsErrorDetails().errorCode()
                + ")"
            : e.getMessage();
    return new IOException("cannot %s %s/%s: %s%s".formatted(verb, this, key, hint(e), cause), e);
  }

  private String hint(RuntimeException e) {
    if (!(e instanceof S3Exception refusal)) {
      return "";
    }
    String own =
        refusal
            .awsErrorDetails()
            .sdkHttpResponse()
            .firstMatchingHeader("x-amz-bucket-region")
            .orElse(region);
    if (!own.equals(region)) {
      return "the bucket is in %1$s, and not in %2$s. Give --region %1$s. ".formatted(own, region);
    }
    if (refusal.statusCode() == 301 || codeOf(e).equals("AuthorizationHeaderMalformed")) {
      return "the bucket may not be in %s. Give its region with --region. ".formatted(region);
    }
    return REFUSED_CREDENTIALS.contains(codeOf(e)) ? "the server refuses the credentials. " : "";
  }

  private static String codeOf(@Nullable Throwable e) {
    return e instanceof S3Exception refusal
        ? Objects.requireNonNullElse(refusal.awsErrorDetails().errorCode(), "")
        : "";
  }

  /**
   * Beyond what the SDK tries again: a reply that broke off, and a conditional write's conflict.
   */
  private static boolean mayPass(Throwable failure) {
    return failure instanceof SdkClientException || statusOf(failure) == 409;
  }

  private static int statusOf(Throwable e) {
    return e instanceof S3Exception refusal ? refusal.statusCode() : 0;
  }

  @Override
  public void close() {
    s3.close();
  }

  @Override
  public String toString() {
    return (SCHEME + bucket + "/" + prefix).replaceAll("/$", "");
  }
}
