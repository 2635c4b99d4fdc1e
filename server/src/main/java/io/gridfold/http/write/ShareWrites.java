package io.gridfold.http.write;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.text.HttpError;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes one outcome of the writes of a request's shares. Any 4xx says that nothing is stored, so it
 * is given only if each share that has rows was refused with one.
 */
final class ShareWrites {
  /** One dataset's write. A share with no rows stores nothing, though it succeeds. */
  record Share(String dataset, boolean hasRows, CompletableFuture<Service.Written> written) {
    private boolean isStored() {
      return hasRows && !written.isCompletedExceptionally();
    }

    private Throwable failure() {
      return HttpError.unwrap(written.exceptionNow());
    }
  }

  private ShareWrites() {}

  /** Ends once they all have. */
  static CompletableFuture<List<Service.Written>> all(List<Share> shares) {
    return CompletableFuture.allOf(
            shares.stream().map(Share::written).toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> outcome(shares));
  }

  private static List<Service.Written> outcome(List<Share> shares) {
    List<Share> failed =
        shares.stream().filter(share -> share.written.isCompletedExceptionally()).toList();
    if (failed.isEmpty()) {
      return shares.stream().map(share -> share.written.resultNow()).toList();
    }
    if (failed.stream().allMatch(share -> share.failure() instanceof Refusal.TagsChanged)) {
      // The request is read anew, and the shares that are stored count once.
      throw new Refusal.TagsChanged(
          shares.stream().mapToLong(ShareWrites::earliestCut).min().orElseThrow());
    }
    List<HttpError> errors = failed.stream().map(share -> HttpError.of(share.failure())).toList();
    if (shares.stream().noneMatch(Share::isStored)
        && errors.stream().allMatch(error -> error.code.status < 500)) {
      throw errors.getFirst();
    }
    throw new HttpError(
        HttpError.Code.UNAVAILABLE,
        "some shares may be stored, and count once if they are sent again. That of "
            + failed.getFirst().dataset
            + " failed: "
            + errors.getFirst().getMessage());
  }

  private static long earliestCut(Share share) {
    if (share.isStored()) {
      return share.written.resultNow().earliestCut();
    }
    return share.written.isCompletedExceptionally()
            && share.failure() instanceof Refusal.TagsChanged changed
        ? changed.earliestCut
        : Long.MAX_VALUE;
  }
}
