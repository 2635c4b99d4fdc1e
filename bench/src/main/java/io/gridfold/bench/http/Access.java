package io.gridfold.bench.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** How to reach a run's datasets: the nodes, the certificates to trust and the headers to send. */
public final class Access {
  private final List<URI> urls;
  private final String dataset;
  private final Map<String, String> headers;
  private final SSLContext tls;

  public Access(List<URI> urls, String dataset, Map<String, String> headers, @Nullable Path caFile)
      throws IOException, GeneralSecurityException {
    for (URI url : urls) {
      if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
        throw new IllegalArgumentException("a URL looks like http://HOST:PORT, not " + url);
      }
    }
    this.urls = List.copyOf(urls);
    this.dataset = dataset;
    this.headers = Map.copyOf(headers);
    this.tls = caFile == null ? SSLContext.getDefault() : trusting(caFile);
  }

  private static SSLContext trusting(Path caFile) throws IOException, GeneralSecurityException {
    var authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream pem = Files.newInputStream(caFile)) {
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), each);
      }
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  public List<URI> urls() {
    return urls;
  }

  /** The name of the dataset with this number. The first has no suffix. */
  public String dataset(int number) {
    return number == 0 ? dataset : dataset + "-" + number;
  }

  /** The path of one of the first dataset's endpoints. */
  public String path(String endpoint) {
    return path(0, endpoint);
  }

  String path(int number, String endpoint) {
    return "/v1/datasets/" + dataset(number) + "/" + endpoint;
  }

  Map<String, String> headers() {
    return headers;
  }

  SSLContext tls() {
    return tls;
  }
}
