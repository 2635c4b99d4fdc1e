package io.gridfold.node.folder;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.Disk;
import io.gridfold.env.UnusableFolderException;

/**
 * The file that records that a lone node has been told to stay alone. Any image of it from then on
 * starts with no operator, so its cluster must never grow.
 */
public final class StayAlone {
  private static final String NAME = "stays-alone";

  private StayAlone() {}

  /**
   * Records the option if it is given, and says whether the node stays alone. It stops a node whose
   * options contradict its folder. Blocks on the disk.
   *
   * @param hasOthers whether the folder's ledger names any other node
   */
  public static boolean settle(Disk disk, boolean given, boolean hasSeeds, boolean hasOthers) {
    if (hasOthers) {
      if (given) {
        throw new UnusableFolderException(
            "stay-alone is set, but this node's cluster has other nodes", "Take that option out");
      }
      return false;
    }
    boolean recorded = disk.list(FolderPart.LEDGER.folder).contains(NAME);
    if (recorded && hasSeeds) {
      throw new UnusableFolderException(
          "this node has run with stay-alone, so its cluster can never grow, but it is given a seed",
          "Take the seed out. To get more nodes, back this one up, and restore that into a new cluster");
    }
    // With no room for the file, the option does not count yet.
    return recorded
        || (given
            && AtomicFile.writeIfRoom(disk, FolderPart.LEDGER.folder + "/" + NAME, new byte[0]));
  }
}
