package io.gridfold.http.exchange;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.input.row.Destination;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.WhereText;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A dataset's tags as this node knew them when a request came. The node may not yet have heard of a
 * declaration that its client has seen acknowledged. So an answer or a refusal that rests on them
 * is given only once a fresh cut has shown that they still hold. Any thread may use it.
 */
public final class KnownTags {
  private final Service service;
  private final String dataset;
  private volatile @Nullable Tags used;
  private volatile BooleanSupplier measurementsHaveChanged = () -> false;

  private KnownTags(Service service, String dataset) {
    this.service = service;
    this.dataset = dataset;
  }

  public static KnownTags of(Exchange exchange, Service service, String dataset) {
    var known = new KnownTags(service, dataset);
    exchange.confirmRefusalWith(known::confirm);
    return known;
  }

  /** Those of the datasets of a write, which rests on them all. */
  public static List<Destination> ofWrite(
      Exchange exchange, Service service, List<String> datasets, boolean ofLines) {
    var all = new ArrayList<KnownTags>(datasets.size());
    var destinations = new ArrayList<Destination>(datasets.size());
    for (String dataset : datasets) {
      var known = new KnownTags(service, dataset);
      all.add(known);
      destinations.add(
          new Destination(dataset, known.use(), ofLines ? known.useMeasurements() : null));
    }
    exchange.confirmRefusalWith(
        () -> service.datasets().thenRun(() -> all.forEach(KnownTags::requireUnchanged)));
    return destinations;
  }

  /** From the first call on, the request rests on them. */
  public Tags use() {
    Tags tags = used;
    if (tags == null) {
      tags = service.tags(dataset);
      used = tags;
    }
    return tags;
  }

  /** The dataset's measurements, or null if it is missing. The request then rests on them too. */
  private @Nullable Measurements useMeasurements() {
    Measurements known = service.measurements(dataset);
    measurementsHaveChanged = () -> !Objects.equals(known, service.measurements(dataset));
    return known == null ? null : known.openToAnOffer();
  }

  public Where where(String text) {
    try {
      return WhereText.read(text, use());
    } catch (BadInputException e) {
      throw new BadInputException("where: " + e.getMessage());
    }
  }

  /** Equal tags of a later dataset with the same name are another object. */
  @SuppressWarnings("ReferenceEquality")
  public boolean haveChanged() {
    return (used != null && used != service.tags(dataset))
        || measurementsHaveChanged.getAsBoolean();
  }

  /** Call it once the node has reached a fresh cut. */
  public void requireUnchanged() {
    if (haveChanged()) {
      throw new Refusal.TagsChanged();
    }
  }

  public KnownTags renewed() {
    return new KnownTags(service, dataset);
  }

  /** Equal watches share their queries. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KnownTags known
        && dataset.equals(known.dataset)
        && Objects.equals(used, known.used);
  }

  @Override
  public int hashCode() {
    return dataset.hashCode();
  }

  private @Nullable CompletableFuture<?> confirm() {
    return used == null ? null : service.datasets().thenRun(this::requireUnchanged);
  }
}
