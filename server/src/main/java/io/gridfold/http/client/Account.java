package io.gridfold.http.client;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A token on this node, until the tokens change: what it may do, and what it has done.
 *
 * @param limit null if it has no rate
 */
public record Account(Set<Right> rights, Grant grant, @Nullable RateLimit limit, Usage usage) {
  /** An admin's rate only paces it. */
  public boolean isNarrowed() {
    return grant.hasScope() || (grant.rate() > 0 && !rights.contains(Right.ADMIN));
  }
}
