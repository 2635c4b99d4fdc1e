package io.gridfold.cli.binary;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyPath;
import io.gridfold.input.row.Missing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the options read at one place in a record. It goes by whole paths, with the keys that the
 * rows themselves are read by, so a decoder knows which fields a value of some type is for. One
 * thread uses it.
 */
final class Place {
  /** A map may have any number of keys. */
  private static final int MOST_KNOWN = 4096;

  /** The mask of the fields that its value may hold, for any dataset. */
  final int fields;

  /** Whether its value is read, or anything inside that. */
  final boolean isRead;

  /** Whether it is a row, or the record around the rows. */
  final boolean isRow;

  /** That of each element, if it is the array of the rows. */
  final @Nullable Place eachElement;

  /** As {@link Shape.Choice} has it. */
  final String path;

  private final InputOptions options;
  private final List<InputKey> keys;
  private final @Nullable KeyPath toRows;
  private final Map<String, Place> known = new HashMap<>();
  private @Nullable Place unread;

  private Place(
      String path,
      InputOptions options,
      List<InputKey> keys,
      @Nullable KeyPath toRows,
      @Nullable Place eachElement,
      boolean isRow) {
    this.path = path;
    this.options = options;
    this.keys = keys;
    this.toRows = toRows;
    this.eachElement = eachElement;
    this.isRow = isRow;
    int held = 0;
    boolean leadsOn = toRows != null || eachElement != null;
    for (InputKey key : keys) {
      held |= key.match().fields();
      leadsOn |= key.inner() != null;
    }
    fields = held;
    isRead = held != 0 || leadsOn;
  }

  /** A whole record. */
  static Place of(InputOptions options) {
    Place row = row(options);
    return options.rows == null
        ? new Place("", options, row.keys, null, row, true)
        : new Place("", options, row.keys, new KeyPath(options.rows), null, true);
  }

  private static Place row(InputOptions options) {
    List<InputKey> keys = options.all().stream().map(own -> InputKey.row(own.names)).toList();
    return new Place(Shape.ROW, options, keys, null, null, true);
  }

  /** That of a member, or of a map's entry. */
  Place inside(String name) {
    if (!isRead) {
      return this;
    }
    Place inner = known.get(name);
    if (inner == null) {
      inner =
          new Place(
              path + "." + name,
              options,
              keys.stream().map(key -> key.inside(name)).toList(),
              toRows != null && toRows.leadsInto(name) ? toRows.after(name) : null,
              toRows != null && toRows.endsWith(name) ? row(options) : null,
              false);
      inner = inner.isRead ? inner : unread();
      if (known.size() < MOST_KNOWN) {
        known.put(name, inner);
      }
    }
    return inner;
  }

  /** They are all one, since decoders note things by place. */
  private Place unread() {
    if (unread == null) {
      unread = new Place(path, options, List.of(), null, null, false);
    }
    return unread;
  }

  Place element(long index) {
    return eachElement != null ? eachElement : isRead ? inside(Long.toString(index)) : this;
  }

  /** Whether both could hold the same field of some dataset. */
  boolean competesWith(Place other) {
    return IntStream.range(0, Math.min(keys.size(), other.keys.size()))
        .anyMatch(at -> (keys.get(at).match().fields() & other.keys.get(at).match().fields()) != 0);
  }

  boolean holds(Field field) {
    return (fields & (field.bit() | field.parts())) != 0;
  }

  /** Whether it holds a value that a row may lack. */
  boolean mayBeMissing() {
    return holds(Field.VALUE) && options.missing != Missing.FAIL;
  }
}
