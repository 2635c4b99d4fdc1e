package io.gridfold.http.exchange;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.http.client.Account;
import io.gridfold.http.client.ClientAddress;
import io.gridfold.http.client.Grant;
import io.gridfold.http.client.RateLimit;
import io.gridfold.http.client.Right;
import io.gridfold.http.client.Usage;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.Place;
import io.gridfold.input.row.Destination;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Totals;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one place that holds a request to its token's rights, datasets, area and rate, and that
 * accounts for it. The {@link Router} brings every request here. A route is closed to narrowed
 * tokens unless it says otherwise, and one that is about a dataset cannot succeed without a {@link
 * #claim}. The connection's event loop owns it.
 */
public final class Permit {
  /** So many regions, windows or cells count as one request. */
  public static final int PARTS_A_REQUEST = 100;

  /** About what the search for one box takes. */
  private static final long SEARCH_NANOS_A_REQUEST = 250_000;

  /** Refusing a flood at once took two cores; see journal/tokens-for-customers.md. */
  private static final long REFUSAL_MILLIS = 100;

  private final Exchange exchange;
  private @Nullable Route route;
  private Account account;

  /** A write may name several. It is accounted to the first. */
  private List<String> datasets = List.of();

  private @Nullable String dataset;
  private @Nullable Place place;
  private long parts;
  private long searchNanos;
  private boolean recorded;

  /** It is a stranger's until it is admitted. */
  Permit(Exchange exchange, Account stranger) {
    this.exchange = exchange;
    account = stranger;
  }

  /** Throws unless the request's token may use the route. */
  void open(Route chosen, Authenticator authenticator) {
    route = chosen;
    renew(authenticator);
  }

  /**
   * Counts the request against its token's rate, and throws unless the token may use the route's
   * dataset, whether or not that exists.
   *
   * @return false if the token is in debt, and the request is being refused
   */
  boolean admit(Parameters parameters) {
    if (route != null && route.dataset() != null) {
      datasets = List.of(route.dataset().apply(parameters).split(",", Destination.MOST + 1));
      dataset = datasets.getFirst();
    }
    try {
      charge();
    } catch (HttpError refusal) {
      exchange.refuseLate(refusal, REFUSAL_MILLIS);
      return false;
    }
    check();
    return true;
  }

  /**
   * Throws unless the place is all inside the token's area, and counts the answer's size.
   *
   * @param size how many cells, or regions times windows, the answer has
   */
  public void claim(Place where, long size) {
    place = where;
    parts = size;
    check();
    chargeParts();
  }

  public boolean isNarrowed() {
    return account.isNarrowed();
  }

  public void claim(List<Rows> shares) {
    int most = 0;
    for (Rows rows : shares) {
      most = Math.max(most, rows.size());
    }
    claim(area -> shares.stream().allMatch(area::holds), Math.min(1, most));
  }

  /** Throws unless all that the request has claimed is allowed by the tokens that count now. */
  void renew(Authenticator authenticator) {
    if (route != null && route.right() != null) {
      account = authenticator.identify(exchange);
      check();
    }
  }

  private void check() {
    Route asked = Objects.requireNonNull(route);
    Grant grant = account.grant();
    if (asked.right() instanceof Right right
        && !asked.takesAnyRight()
        && !account.rights().contains(right)) {
      throw HttpError.forbidden("this needs a token with the right to " + right.word());
    }
    if (place != null && place.namesSensors() && !account.rights().contains(Right.EXPORT)) {
      throw HttpError.forbidden("choosing sensors needs a token with the right to export");
    }
    if (isNarrowed() && !asked.takesNarrowed()) {
      throw HttpError.forbidden(
          "this needs a token that is not narrowed by datasets, an area or a rate");
    }
    for (String name : datasets) {
      if (!grant.covers(name)) {
        throw HttpError.forbidden("this token may not use a dataset named " + quote(name));
      }
    }
    if (place != null && grant.area() instanceof Area area && !place.isInside(area)) {
      throw HttpError.forbidden(
          "the request's box, regions or rows must all be inside this token's area, which is "
              + String.join(",", area.edges()));
    }
  }

  private void chargeParts() {
    if (parts > PARTS_A_REQUEST && account.limit() instanceof RateLimit limit) {
      refuseIfInDebt(limit.charge((parts - 1) / PARTS_A_REQUEST, System.nanoTime()));
    }
  }

  private void charge() {
    if (account.limit() instanceof RateLimit limit) {
      refuseIfInDebt(limit.admit(System.nanoTime()));
    }
  }

  private void refuseIfInDebt(long debtNanos) {
    if (debtNanos > 0) {
      long seconds = Math.ceilDiv(debtNanos, TimeUnit.SECONDS.toNanos(1));
      if (!exchange.hasReplied()) {
        exchange.replyHeaders.set(HttpHeaderNames.RETRY_AFTER, seconds);
      }
      throw new HttpError(
          HttpError.Code.RATE_LIMITED,
          "this token is past its rate of "
              + account.grant().rate()
              + "/s, in which 100 regions, windows or cells count as a request; try again in "
              + seconds
              + " s");
    }
  }

  /** Counts a later event of a watch as the same request made again, or throws. */
  public void repeat() {
    Usage.Meter meter = account.usage().meter(dataset, true);
    meter.requests().accept(1);
    try {
      charge();
      chargeParts();
    } catch (HttpError refusal) {
      account.usage().refused(meter, refusal.code, exchange.from());
      throw refusal;
    }
  }

  /**
   * Counts a search that this request caused, before its answer is printed. A search also meets
   * rows outside its box, so a token with an area is not told how many.
   */
  public Service.Answer searched(Service.Answer answer) {
    long nanos = 0;
    for (Totals part : answer.totals()) {
      nanos += part.searchNanos();
      if (account.grant().area() != null) {
        part.forgetWork();
      }
    }
    searchNanos += nanos;
    account.usage().meter(dataset, true).searchNanos().accept(nanos);
    return answer;
  }

  /**
   * A piece was claimed as one request, since its cells are mostly shared. What had to be searched
   * counts afterwards, up to what a grid of so many cells does.
   */
  public void searchedPieces(Service.Answer answer, long cells) {
    searched(answer);
    if (account.limit() instanceof RateLimit limit) {
      limit.owe(
          Math.min(searchNanos / SEARCH_NANOS_A_REQUEST, (cells - parts) / PARTS_A_REQUEST),
          System.nanoTime());
    }
  }

  /** A successful reply is about to begin. */
  void succeeded() {
    if (route != null && route.dataset() != null && place == null) {
      throw new IllegalStateException(route.path() + " did not claim its place");
    }
    if (!exchange.isProbe()) {
      record(null, parts > 0 && datasets.size() <= 1);
    }
  }

  /** The request got an error, or with null, has ended in any way. */
  void ended(HttpError.@Nullable Code refusal) {
    if (refusal != null || !exchange.hasReplied()) {
      record(refusal, false);
    }
  }

  private void record(HttpError.@Nullable Code refusal, boolean datasetExists) {
    if (recorded || (route != null && route.right() == null)) {
      return;
    }
    recorded = true;
    Usage usage = account.usage();
    Usage.Meter meter = usage.meter(dataset, datasetExists);
    meter.requests().accept(1);
    if (refusal != null) {
      usage.refused(meter, refusal, exchange.from());
    }
    if (place != null && exchange.right == Right.READ) {
      long tookNanos = exchange.waitedNanos();
      if (Math.max(tookNanos, searchNanos) >= Usage.SLOW_NANOS) {
        usage.logSparingly(
            exchange.from(),
            "made a slow query: %s took_ms=%d search_ms=%d parts=%d outcome=%s"
                .formatted(
                    Usage.describe(exchange.request),
                    tookNanos / 1_000_000,
                    searchNanos / 1_000_000,
                    parts,
                    refusal != null ? refusal.word() : datasetExists ? "answered" : "abandoned"),
            searchNanos);
      }
    }
  }

  /** Logs what the request did, after its token's name and its client's address. */
  public Consumer<String> log() {
    Usage usage = account.usage();
    ClientAddress client = exchange.from();
    return deed -> usage.log(client, deed);
  }

  public Account account() {
    return account;
  }
}
