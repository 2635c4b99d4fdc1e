package io.gridfold.http.exchange;

import io.gridfold.http.client.Right;
import io.gridfold.http.text.Parameters;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path may hold one {@code {name}}, which stands for a whole segment
 * @param right null if anybody may ask
 * @param parameters the query parameters that it knows; null ignores them all, as pages do
 * @param readsBody if not, a request that has a body is refused
 * @param takesNarrowed if not, a narrowed token is refused
 * @param takesAnyRight whether a token with another right may ask as well
 * @param dataset the one that a request reads or writes; null if there is no such one
 */
public record Route(
    HttpMethod method,
    String path,
    @Nullable Right right,
    @Nullable List<String> parameters,
    Endpoint endpoint,
    boolean readsBody,
    boolean takesNarrowed,
    boolean takesAnyRight,
    @Nullable Function<Parameters, String> dataset) {
  /** The one path with a second name, which its endpoints get as the parameter {@code id}. */
  public static final String ERASURE = "/v1/datasets/{name}/erasures/{id}";

  public Route(
      HttpMethod method,
      String path,
      @Nullable Right right,
      @Nullable List<String> parameters,
      Endpoint endpoint) {
    this(method, path, right, parameters, endpoint, false, false, false, null);
  }

  public Route readingBody() {
    return new Route(
        method, path, right, parameters, endpoint, true, takesNarrowed, takesAnyRight, dataset);
  }

  /** Opens it to the tokens that have its dataset. Its endpoint must call {@link Permit#claim}. */
  public Route about(Function<Parameters, String> itsDataset) {
    return new Route(
        method, path, right, parameters, endpoint, readsBody, true, takesAnyRight, itsDataset);
  }

  /** Opens it to narrowed tokens, since its reply tells nothing beyond a token's own datasets. */
  public Route forNarrowedToo() {
    return new Route(
        method, path, right, parameters, endpoint, readsBody, true, takesAnyRight, null);
  }

  public Route forAnyRight() {
    return new Route(
        method, path, right, parameters, endpoint, readsBody, takesNarrowed, true, dataset);
  }

  /** Starts to serve a request, on its event loop. A refusal is thrown. */
  public interface Endpoint {
    void serve(Exchange exchange, Parameters parameters);
  }
}
