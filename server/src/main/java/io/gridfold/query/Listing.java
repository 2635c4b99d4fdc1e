package io.gridfold.query;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Some datasets, with the parts of their {@link Service.Catalog} that are the same at every cut.
 */
record Listing(
    List<Dataset> datasets,
    List<Service.DatasetInfo> byName,
    Map<String, Integer> ids,
    Map<String, Long> births,
    Map<String, List<Erasure>> erasures) {
  static Listing of(List<Dataset> datasets, Map<Integer, Erasures> erasures) {
    return new Listing(
        datasets,
        datasets.stream().sorted(Comparator.comparing(Dataset::name)).map(Dataset::info).toList(),
        datasets.stream().collect(Collectors.toUnmodifiableMap(Dataset::name, Dataset::id)),
        datasets.stream().collect(Collectors.toUnmodifiableMap(Dataset::name, Dataset::bornAt)),
        datasets.stream()
            .filter(dataset -> erasures.containsKey(dataset.id()))
            .collect(
                Collectors.toUnmodifiableMap(
                    Dataset::name,
                    dataset -> erasures.getOrDefault(dataset.id(), Erasures.NONE).describe())));
  }
}
