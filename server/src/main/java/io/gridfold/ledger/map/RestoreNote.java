package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridfold.api.RestoreStep;

/**
 * What a restore or a retention has left with the cluster. Only the commands know what the text
 * means.
 *
 * @param run names a run that tells how far it has come. Its next note replaces this one, which
 *     also goes with its dataset. Release 0.5.1 also stored notes with none, which nothing reads
 */
public record RestoreNote(
    @JsonProperty("dataset") int dataset,
    @JsonProperty("text") String text,
    @JsonProperty("run")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        String run) {
  public static RestoreNote of(Dataset dataset, RestoreStep step) {
    return new RestoreNote(dataset.id(), step.origin(), step.source());
  }
}
