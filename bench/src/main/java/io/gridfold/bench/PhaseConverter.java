package io.gridfold.bench;

import io.gridfold.bench.run.Phase;
import io.gridfold.bench.run.Phase.Event;
import io.gridfold.bench.run.Phase.Ramp;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a phase, which is written {@code TIME[:QUERIES[:FEED]][:EVENT]}. */
final class PhaseConverter implements ITypeConverter<Phase> {
  private static final String RAMP = "\\d{1,7}(?:\\.\\d+)?(?:-\\d{1,7}(?:\\.\\d+)?)?%?";
  private static final Pattern FORM =
      Pattern.compile(
          "(\\w+)(?::(%s)(?::(%s))?)?(?::([a-z]+(?:-off)?)(?:-(\\d{1,4}))?)?"
              .formatted(RAMP, RAMP));

  @Override
  public Phase convert(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new TypeConversionException(
          "'%s' is no phase like 30s:100-2000, 10s:300%%, 10s:3000:5 or 20s:kill-1"
              .formatted(text));
    }
    Duration length = new DurationConverter().convert(form.group(1));
    Ramp feed = form.group(3) == null ? Phase.USUAL_FEED : ramp(form.group(3));
    Event event = form.group(4) == null ? Event.NONE : event(form.group(4));
    var node =
        form.group(5) == null
            ? OptionalInt.empty()
            : OptionalInt.of(Integer.parseInt(form.group(5)));
    if (length.isZero()) {
      throw new TypeConversionException("the phase " + text + " needs a length above 0");
    }
    if (!feed.isPercent() && Math.min(feed.from(), feed.to()) < 1) {
      throw new TypeConversionException(
          "the phase " + text + " has less than the usual feed; lower --scale instead");
    }
    if (node.isPresent() && (!event.strikesNodes() || event == Event.POWER_OFF)) {
      throw new TypeConversionException(event + " takes no node's number");
    }
    return new Phase(
        text, length, form.group(2) == null ? null : ramp(form.group(2)), feed, event, node);
  }

  private static Ramp ramp(String text) {
    String[] ends = text.replace("%", "").split("-", -1);
    return new Ramp(
        Double.parseDouble(ends[0]), Double.parseDouble(ends[ends.length - 1]), text.endsWith("%"));
  }

  private static Event event(String word) {
    var events = Stream.of(Event.values()).filter(event -> event != Event.NONE).toList();
    return events.stream()
        .filter(event -> event.toString().equals(word))
        .findAny()
        .orElseThrow(() -> new TypeConversionException("'" + word + "' is none of " + events));
  }
}
