package io.gridfold.tile;

import io.gridfold.env.Disk;
import io.gridfold.ledger.map.Shape;
import java.util.List;

/** Names tiles' folders by dataset and tile, so that they make sense without the ledger. */
public final class TileFolders {
  private static final String ROOT = "tiles";
  private static final String SET_ASIDE = ROOT + "/set-aside";
  private static final String INCOMING = "/incoming";

  /** A tile's folder on this node. */
  public record Found(String folder, int dataset, int tile) {
    /** Holds a part of a peer's files while they are copied. */
    public String incoming() {
      return folder + INCOMING;
    }
  }

  private TileFolders() {}

  public static String of(Shape shape) {
    return ROOT + "/" + shape.dataset() + "-" + shape.tile();
  }

  /** Where a copy is gathered until it is verified. It is on the tile's own disk. */
  public static String incoming(Shape shape) {
    return of(shape) + INCOMING;
  }

  /** Blocks on the disk. */
  public static List<Found> list(Disk disk) {
    return list(disk, ROOT);
  }

  /** Those that starts have set aside, in batches that each look like a node's folder. */
  public static List<Found> listSetAside(Disk disk) {
    return disk.list(SET_ASIDE).stream()
        .filter(name -> name.matches("\\d+") && disk.isFolder(SET_ASIDE + "/" + name))
        .flatMap(batch -> list(disk, SET_ASIDE + "/" + batch + "/" + ROOT).stream())
        .toList();
  }

  /** Its batch goes too, if only notes and stamps are left of that. Blocks on the disk. */
  public static void deleteSetAside(Disk disk, Found tile) {
    String batch = tile.folder.substring(0, tile.folder.lastIndexOf("/" + ROOT));
    if (disk.deleteIfRoom(tile.folder)
        && disk.list(batch).equals(List.of(ROOT, "why"))
        && disk.list(batch + "/" + ROOT).stream()
            .allMatch(name -> name.matches("(chain|stamp-).*"))) {
      disk.deleteIfRoom(batch);
    }
  }

  private static List<Found> list(Disk disk, String root) {
    return disk.list(root).stream()
        .filter(name -> name.matches("\\d{1,9}-\\d{1,9}"))
        .map(name ->
            new Found(
                root + "/" + name,
                Integer.parseInt(name.substring(0, name.indexOf('-'))),
                Integer.parseInt(name.substring(name.indexOf('-') + 1))))
        .toList();
  }
}
