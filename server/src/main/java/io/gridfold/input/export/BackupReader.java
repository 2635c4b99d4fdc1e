package io.gridfold.input.export;

import io.gridfold.api.Erasure;
import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * Reads a {@link Backup}, and throws {@link BadInputException} at any damage. One thread uses it.
 */
public final class BackupReader {
  private record Frame(byte kind, byte[] body) {}

  private final InputStream in;
  private final CRC32C checksum = new CRC32C();
  private final Service.Catalog catalog;
  private long position;

  /** For a whole backup. */
  public BackupReader(InputStream in) throws IOException {
    this(in, false);
  }

  /** For a part, whose catalog has the datasets' ids. */
  public static BackupReader ofPart(InputStream in) throws IOException {
    return new BackupReader(in, true);
  }

  private BackupReader(InputStream in, boolean part) throws IOException {
    this.in = in;
    byte[] magic = Backup.MAGIC.getBytes(StandardCharsets.UTF_8);
    if (!Arrays.equals(magic, in.readNBytes(magic.length))) {
      throw new BadInputException("this is not a Gridfold backup");
    }
    position = magic.length;
    byte version = read(1)[0];
    if (version < Backup.PLAIN_VERSION || version > Backup.ERASING_VERSION) {
      throw new BadInputException(
          "the backup has format version "
              + version
              + ", and this Gridfold reads versions up to "
              + Backup.ERASING_VERSION);
    }
    Frame ids = frame();
    if (part != (ids.kind() == Backup.PART)) {
      throw new BadInputException(
          part
              ? "this is no part of a backup"
              : "this is only a part of a backup; 'gridfold backup --to' gathers those");
    }
    Frame first = part ? frame() : ids;
    if (first.kind() != Backup.CATALOG) {
      throw damaged("it does not start with a catalog");
    }
    try {
      var body = ByteBuffer.wrap(first.body());
      var read = readCatalog(body, version >= Backup.TAGGED_VERSION);
      var origin = part ? ByteBuffer.wrap(ids.body()) : body;
      var whole = part || origin.hasRemaining() ? withRest(read, body, origin, part) : read;
      catalog = version == Backup.ERASING_VERSION ? whole.with(erasures(frame())) : whole;
    } catch (BufferUnderflowException e) {
      throw damaged("its catalog ends early");
    }
  }

  private Map<String, List<Erasure>> erasures(Frame frame) {
    if (frame.kind() != Backup.ERASURES) {
      throw damaged("its erasures do not follow its catalog");
    }
    try {
      return new String(frame.body(), StandardCharsets.US_ASCII)
          .lines()
          .collect(
              Collectors.groupingBy(
                  line -> line.split(" ", 2)[0],
                  Collectors.mapping(
                      line -> Erasure.parse(line.substring(line.indexOf(' ') + 1)),
                      Collectors.toList())));
    } catch (IllegalArgumentException e) {
      throw damaged(String.valueOf(e.getMessage()));
    }
  }

  public Service.Catalog catalog() {
    return catalog;
  }

  /** Reads the rest. The backup is whole only if this returns. */
  public void forEachPage(Consumer<Export.Page> sink) throws IOException {
    for (var page = next(); page.isPresent(); page = next()) {
      sink.accept(page.get());
    }
  }

  /** The next page, or nothing at the end of a whole backup. */
  public Optional<Export.Page> next() throws IOException {
    Frame frame = frame();
    if (frame.kind() == Backup.END && in.read() >= 0) {
      throw damaged("more follows its end");
    }
    return frame.kind() == Backup.END ? Optional.empty() : Optional.of(page(frame));
  }

  private Export.Page page(Frame frame) {
    byte[] body = frame.body();
    int place = body.length < 4 ? -1 : ByteBuffer.wrap(body).getInt();
    if (frame.kind() != Backup.PAGE || place < 0 || place >= catalog.datasets().size()) {
      throw damaged("a frame is not a page of any of its datasets");
    }
    try {
      var rows = RowsCodec.decode(Arrays.copyOfRange(body, 4, body.length));
      return new Export.Page(catalog.datasets().get(place).name(), rows);
    } catch (IllegalArgumentException e) {
      throw damaged(String.valueOf(e.getMessage()));
    }
  }

  private static Service.Catalog readCatalog(ByteBuffer body, boolean tagged) {
    long cut = body.getLong();
    var datasets = new ArrayList<Service.DatasetInfo>();
    for (int left = body.getInt(); left > 0; left--) {
      String name = text(body, Byte.toUnsignedInt(body.get()));
      long retentionMillis = body.getLong();
      long horizonMillis = body.getLong();
      Tags tags = Tags.parse(text(body, tagged ? body.getChar() : 0));
      datasets.add(new Service.DatasetInfo(name, retentionMillis, horizonMillis, tags));
    }
    return new Service.Catalog(cut, List.copyOf(datasets));
  }

  private static Service.Catalog withRest(
      Service.Catalog read, ByteBuffer events, ByteBuffer body, boolean part) {
    var births = new HashMap<String, Long>();
    var quantities = new HashMap<String, String>();
    var lostAt = new HashMap<String, Long>();
    var unrestored = new HashMap<String, Unrestored>();
    var origins = new ArrayList<String>();
    if (events.hasRemaining()) {
      for (Service.DatasetInfo one : read.datasets()) {
        births.put(one.name(), events.getLong());
        lostAt.put(one.name(), events.getLong());
        unrestored.put(one.name(), Unrestored.parse(text(events, events.getInt())));
        quantities.put(one.name(), text(events, events.getChar()));
      }
      for (int left = events.getInt(); left > 0; left--) {
        origins.add(text(events, events.getChar()));
      }
    }
    // A file from 'recover' ends here: it is of no one history, and so has no ids.
    boolean hasIds = part || body.hasRemaining();
    var ids = new HashMap<String, Integer>();
    var datasets = new ArrayList<Service.DatasetInfo>();
    for (Service.DatasetInfo one : read.datasets()) {
      var fallen = new HashMap<Integer, Long>();
      if (hasIds) {
        ids.put(one.name(), body.getInt());
        for (int left = body.getInt(); left > 0; left--) {
          fallen.put(body.getInt(), body.getLong());
        }
      }
      datasets.add(
          new Service.DatasetInfo(
              one.name(),
              one.retentionMillis(),
              one.horizonMillis(),
              one.tags(),
              fallen,
              unrestored.getOrDefault(one.name(), Unrestored.NONE),
              lostAt.getOrDefault(one.name(), 0L),
              quantities.getOrDefault(one.name(), "")));
    }
    var writers = new HashMap<Long, Long>();
    while (body.hasRemaining()) {
      writers.put(body.getLong(), body.getLong());
    }
    return new Service.Catalog(read.cut(), datasets, ids, writers, origins, births);
  }

  private static String text(ByteBuffer body, int length) {
    byte[] text = new byte[length];
    body.get(text);
    return new String(text, StandardCharsets.UTF_8);
  }

  private Frame frame() throws IOException {
    byte[] head = read(5);
    int length = ByteBuffer.wrap(head).getInt(1);
    int mostBytes =
        head[0] == Backup.CATALOG || head[0] == Backup.ERASURES
            ? Backup.MAX_CATALOG_BYTES
            : Backup.MAX_FRAME_BYTES;
    if (length < 0 || length > mostBytes) {
      throw damaged("a frame claims " + length + " bytes");
    }
    byte[] body = read(length);
    checksum.update(head);
    checksum.update(body);
    if (ByteBuffer.wrap(read(4)).getInt() != (int) checksum.getValue()) {
      throw damaged("a checksum does not match");
    }
    return new Frame(head[0], body);
  }

  private byte[] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    int read = in.readNBytes(bytes, 0, length);
    position += read;
    if (read < length) {
      throw new BadInputException(
          "the backup is incomplete: it stops after " + position + " bytes, before its end marker");
    }
    return bytes;
  }

  private BadInputException damaged(String sign) {
    return new BadInputException("the backup is damaged before byte " + position + ": " + sign);
  }
}
