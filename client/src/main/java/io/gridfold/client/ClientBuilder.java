package io.gridfold.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link Gridfold}. One thread uses it. */
public final class ClientBuilder {
  private final List<URI> urls;
  private final HttpClient.Builder http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3));
  private @Nullable String token;
  private boolean refusesOlderNodes;
  private Duration hedgeAfter = Duration.ofMillis(50);
  private Duration retryWritesFor = Duration.ofMinutes(2);
  private Consumer<GridfoldException> onRetry = failure -> {};

  ClientBuilder(List<String> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("give the URL of at least one node");
    }
    this.urls = urls.stream().map(ClientBuilder::checked).distinct().toList();
  }

  /** Sent with every request, and shown in no message. */
  public ClientBuilder token(String secret) {
    if (!secret.strip().matches("[!-~]+")) {
      throw new IllegalArgumentException("a token is one word of printable ASCII");
    }
    token = secret.strip();
    return this;
  }

  /** Trusts the certificates in this PEM file, in place of the JDK's. */
  public ClientBuilder caFile(Path pemFile) throws IOException {
    http.sslContext(Trust.of(pemFile));
    return this;
  }

  /**
   * How long a query waits before it asks a second node too: 50 ms by default, and up to three
   * times that while queries are slow.
   */
  public ClientBuilder hedgeAfter(Duration delay) {
    hedgeAfter = delay;
    return this;
  }

  /** How long a write is tried again before it fails. The default is 2 minutes. */
  public ClientBuilder retryWritesFor(Duration patience) {
    retryWritesFor = patience;
    return this;
  }

  /** Told, on the writing thread, each time that no node took a write and it will be sent again. */
  public ClientBuilder onRetry(Consumer<GridfoldException> listener) {
    onRetry = listener;
    return this;
  }

  /** Makes the first call fail, before it has any effect, if a node is older than 0.6.0. */
  public ClientBuilder refuseOlderNodes() {
    refusesOlderNodes = true;
    return this;
  }

  public Gridfold build() {
    if (urls.stream().allMatch(url -> url.getScheme().equals("http"))) {
      http.sslContext(Trust.unused()).sslParameters(new SSLParameters());
    }
    return new Gridfold(
        new Caller(
            new Transport(
                http.build(),
                token,
                new ClusterId(refusesOlderNodes),
                new AdminCut(),
                new Uplink()),
            new Nodes(urls),
            hedgeAfter,
            retryWritesFor,
            onRetry));
  }

  private static URI checked(String url) {
    if (!url.strip().matches("https?://[^/?#@\\s]+(/[^?#\\s]*)?")) {
      throw new IllegalArgumentException(
          "a node's URL looks like http://HOST:PORT or https://HOST:PORT, with no user name");
    }
    URI parsed = URI.create(url.strip().replaceFirst("/+$", ""));
    if (parsed.getHost() == null) {
      throw new IllegalArgumentException(
          parsed.getAuthority().contains("_")
              ? "Java allows no underscore in a host's name, as in "
                  + parsed
                  + ". Give the host's address, or another name for it"
              : parsed + " has no valid host and port; an IPv6 address goes in brackets");
    }
    return parsed;
  }
}
