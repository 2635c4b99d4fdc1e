package io.gridfold.input.export;

import io.gridfold.api.Service;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Makes the bytes of a {@link Backup}. Send what {@link #start}, each {@link #page} and {@link
 * #end} give, in the order of the calls. One thread uses it at a time.
 */
public final class BackupWriter {
  private final Service.Catalog catalog;
  private final List<String> names;
  private final boolean part;
  private final CRC32C checksum = new CRC32C();

  public BackupWriter(Service.Catalog catalog) {
    this(catalog, false);
  }

  public BackupWriter(Service.Catalog catalog, boolean part) {
    this.part = part;
    this.catalog = catalog;
    names = catalog.datasets().stream().map(Service.DatasetInfo::name).toList();
  }

  public byte[] start() {
    int tagBytes = catalog.datasets().stream().mapToInt(one -> one.tags().text().length()).sum();
    boolean erases = !catalog.erasures().isEmpty();
    var body = ByteBuffer.allocate(12 + names.size() * (19 + 255) + tagBytes);
    body.putLong(catalog.cut()).putInt(names.size());
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      byte[] name = dataset.name().getBytes(StandardCharsets.UTF_8);
      body.put((byte) name.length).put(name);
      body.putLong(dataset.retentionMillis()).putLong(dataset.horizonMillis());
      if (tagBytes > 0 || erases) {
        byte[] tags = dataset.tags().text().getBytes(StandardCharsets.UTF_8);
        body.putChar((char) tags.length).put(tags);
      }
    }
    var out = new ByteArrayOutputStream();
    out.writeBytes(Backup.MAGIC.getBytes(StandardCharsets.UTF_8));
    out.write(
        erases
            ? Backup.ERASING_VERSION
            : tagBytes > 0 ? Backup.TAGGED_VERSION : Backup.PLAIN_VERSION);
    ByteBuffer origin = origin();
    if (part) {
      out.writeBytes(seal(frame(Backup.PART, origin.remaining()).put(origin)));
    }
    boolean isOfNode = !catalog.writers().isEmpty();
    boolean hasEvents = isOfNode || catalog.datasets().stream().anyMatch(BackupWriter::passesOn);
    ByteBuffer events = hasEvents ? lossesAndRestores() : ByteBuffer.allocate(0);
    ByteBuffer tail = isOfNode && !part ? origin : ByteBuffer.allocate(0);
    int length = body.position() + events.remaining() + tail.remaining();
    out.writeBytes(seal(frame(Backup.CATALOG, length).put(body.flip()).put(events).put(tail)));
    if (erases) {
      var lines = new StringBuilder();
      names.forEach(name ->
          catalog
              .erasures(name)
              .forEach(one -> lines.append(name).append(' ').append(one.text()).append('\n')));
      byte[] text = lines.toString().getBytes(StandardCharsets.US_ASCII);
      out.writeBytes(seal(frame(Backup.ERASURES, text.length).put(text)));
    }
    return out.toByteArray();
  }

  /** Whether a restore needs more of the dataset than its name, retention and tags. */
  private static boolean passesOn(Service.DatasetInfo dataset) {
    return !dataset.unrestored().all().isEmpty() || !dataset.quantity().isEmpty();
  }

  private ByteBuffer lossesAndRestores() {
    var body =
        ByteBuffer.allocate(
            catalog.datasets().stream()
                    .mapToInt(
                        one -> 22 + one.unrestored().text().length() + one.quantity().length())
                    .sum()
                + 4
                + catalog.origins().stream().mapToInt(text -> 2 + text.length()).sum());
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      byte[] times = dataset.unrestored().text().getBytes(StandardCharsets.US_ASCII);
      byte[] quantity = dataset.quantity().getBytes(StandardCharsets.US_ASCII);
      body.putLong(catalog.births().getOrDefault(dataset.name(), 0L)).putLong(dataset.lostAt());
      body.putInt(times.length).put(times).putChar((char) quantity.length).put(quantity);
    }
    body.putInt(catalog.origins().size());
    catalog
        .origins()
        .forEach(text ->
            body.putChar((char) text.length()).put(text.getBytes(StandardCharsets.US_ASCII)));
    return body.flip();
  }

  /** What tells these datasets from others of their names. */
  private ByteBuffer origin() {
    int falls = catalog.datasets().stream().mapToInt(one -> one.fallenHorizons().size()).sum();
    var ids = ByteBuffer.allocate(8 * names.size() + 12 * falls + 16 * catalog.writers().size());
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      ids.putInt(catalog.ids().getOrDefault(dataset.name(), 0))
          .putInt(dataset.fallenHorizons().size());
      dataset.fallenHorizons().forEach((number, millis) -> ids.putInt(number).putLong(millis));
    }
    catalog.writers().forEach((cut, writer) -> ids.putLong(cut).putLong(writer));
    return ids.flip();
  }

  /** Takes any number of rows of a dataset in the catalog. */
  public byte[] page(String dataset, Rows rows) {
    int place = names.indexOf(dataset);
    if (place < 0) {
      throw new IllegalArgumentException("dataset " + dataset + " is not in the catalog");
    }
    if (rows.size() <= Backup.MAX_PAGE_ROWS) {
      byte[] encoded = RowsCodec.encode(rows);
      return seal(frame(Backup.PAGE, 4 + encoded.length).putInt(place).put(encoded));
    }
    var out = new ByteArrayOutputStream();
    for (int from = 0; from < rows.size(); from += Backup.MAX_PAGE_ROWS) {
      int until = Math.min(rows.size(), from + Backup.MAX_PAGE_ROWS);
      out.writeBytes(page(dataset, rows.slice(from, until)));
    }
    return out.toByteArray();
  }

  public byte[] end() {
    return seal(frame(Backup.END, 0));
  }

  private static ByteBuffer frame(byte kind, int length) {
    return ByteBuffer.allocate(9 + length).put(kind).putInt(length);
  }

  private byte[] seal(ByteBuffer frame) {
    checksum.update(frame.array(), frame.arrayOffset(), frame.position());
    return frame.putInt((int) checksum.getValue()).array();
  }
}
