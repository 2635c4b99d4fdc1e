package io.gridfold.input.export;

import io.gridfold.ledger.map.Dataset;

/**
 * The backup stream's format. After {@link #MAGIC} and a version byte come frames: one catalog, any
 * number of pages, and an end. A frame is a kind byte, a big-endian 32-bit length, that many bytes,
 * and the CRC-32C of the stream so far, earlier checksums left out. So a frame that is changed,
 * lost, repeated or moved is noticed, and a stream without its end is known to be a part.
 */
public final class Backup {
  public static final String MAGIC = "GRIDFOLD BACKUP\n";

  /** A backup with no tags has the first, which earlier releases read. */
  static final byte PLAIN_VERSION = 1;

  static final byte TAGGED_VERSION = 2;

  /** It has {@link #ERASURES}. Earlier releases would restore their readings, and so refuse it. */
  static final byte ERASING_VERSION = 3;

  /** Just after the catalog: in lines of text, each erasure with its dataset's name before it. */
  static final byte ERASURES = 'X';

  /**
   * The cut, the number of datasets, and each one's name, retention and horizon. From version 2 on,
   * a 16-bit length and the text of its tags follow. Nodes of 0.5.1 or later add what earlier
   * releases pass over: each dataset's first cut and its last with an accepted loss, the text of
   * its unrestored times with a 32-bit length, and that of its quantity with a 16-bit length; the
   * number of restores' notes, and each with a 16-bit length; and in a whole backup, the body of a
   * {@link #PART}. A recovered file adds all but that body, if it has such times or a quantity.
   */
  static final byte CATALOG = 'C';

  /** A dataset's 32-bit place in the catalog, then rows as {@code RowsCodec} writes them. */
  static final byte PAGE = 'P';

  /**
   * Only in a part of a backup, just before the catalog: each dataset's 32-bit id and its fallen
   * horizons, in the catalog's order; then the writers of the ledger. So no part is taken for a
   * whole backup.
   */
  static final byte PART = 'I';

  /** Empty. */
  static final byte END = 'E';

  public static final int MAX_PAGE_ROWS = 65_536;
  static final int MAX_FRAME_BYTES = 8 << 20;

  /** Has room for the most datasets, each with the longest name and tags. */
  static final int MAX_CATALOG_BYTES = Dataset.MAX_COUNT * (32 << 10);

  private Backup() {}
}
