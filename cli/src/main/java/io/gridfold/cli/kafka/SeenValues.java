package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which datasets' values have been seen under their names, in a record or in a schema. Until then a
 * missing value may as well be a misspelt name. A group's offsets remember it, so a feed whose
 * value is rare waits only once. One thread uses it.
 */
final class SeenValues {
  private final List<String> datasets;
  private final boolean storesZeros;
  private final @Nullable String digest;
  private final BitSet unseen = new BitSet();

  /** For each dataset, the good records that had no value for it while it was unseen. */
  private final long[] valueless;

  /** It does not wait for the values of the datasets that a feed may lack. */
  SeenValues(InputOptions options, Set<String> mayLack) {
    datasets = options.all().stream().map(own -> own.dataset).toList();
    storesZeros = options.missing == Missing.ZERO;
    valueless = new long[datasets.size()];
    var names = new StringBuilder(String.valueOf(options.rows));
    for (int at = 0; at < datasets.size(); at++) {
      if (options.missing != Missing.FAIL && !mayLack.contains(datasets.get(at))) {
        unseen.set(at);
        names.append('\n').append(at).append(options.all().get(at).names.wanted(Field.VALUE));
      }
    }
    digest =
        unseen.isEmpty()
            ? null
            : UUID.nameUUIDFromBytes(names.toString().getBytes(UTF_8)).toString().substring(24);
  }

  void add(Parsed record, RecordReader reader) {
    for (int at = unseen.nextSetBit(0); at >= 0; at = unseen.nextSetBit(at + 1)) {
      if (record.shares().get(at).values() > 0 || reader.hasMetValueField(at)) {
        unseen.clear(at);
      } else if (record.goodRows() > 0) {
        valueless[at]++;
      }
    }
  }

  /** Stands for the names in an offset's mark, once all have been seen. */
  @Nullable String proof() {
    return unseen.isEmpty() ? digest : null;
  }

  /** Takes the {@link #proof} of this run or another, which may have had other names. */
  void trust(String proof) {
    if (proof.equals(digest)) {
      unseen.clear();
    }
  }

  /** Whether records must be looked at before they are stored, since they may give false zeros. */
  boolean mayGiveFalseZeros() {
    return storesZeros && !unseen.isEmpty();
  }

  /** The most records that have lacked one value which is still unseen. */
  long doubtedRecords() {
    return unseen.stream().mapToLong(at -> valueless[at]).max().orElse(0);
  }

  /** The datasets of those values, as a list. */
  String doubted() {
    return unseen.stream().mapToObj(datasets::get).collect(Collectors.joining(","));
  }

  IOException failure() {
    return new IOException(
        ("stopped without committing, since no record has had a value for %s. Correct --value and"
                + " run it again, or give --may-lack %s if %s")
            .formatted(doubted(), doubted(), storesZeros ? "all are 0" : "they have none"));
  }
}
