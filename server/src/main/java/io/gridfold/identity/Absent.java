package io.gridfold.identity;

import io.gridfold.consensus.Group;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.NodeInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that an operator has declared lost. That word is about the last start of each that this
 * folder knows. It is spent once the name speaks, or is known to have started again, and an empty
 * file keeps it spent for as long as the option stays. Owned by the main loop.
 */
public final class Absent {
  private static final Logger LOG = LoggerFactory.getLogger(Absent.class);
  private static final String FOLDER = "ledger";
  private static final String RETURNED = "returned-";

  private final Env env;
  private final List<NodeId> declared;
  private final List<NodeId> standing;

  private Absent(Env env, List<NodeId> declared, List<NodeId> standing) {
    this.env = env;
    this.declared = declared;
    this.standing = new CopyOnWriteArrayList<>(standing);
  }

  /** Deletes the files of the names that are declared no longer. Blocks on the disk. */
  public static Absent read(Env env, List<NodeId> declared) {
    Disk disk = env.disk();
    List<String> files = disk.list(FOLDER);
    List<String> wanted = declared.stream().map(node -> RETURNED + node).toList();
    files.stream()
        .filter(file -> file.startsWith(RETURNED) && !wanted.contains(file))
        .forEach(file -> disk.deleteIfRoom(FOLDER + "/" + file));
    return new Absent(
        env, declared, declared.stream().filter(node -> !files.contains(RETURNED + node)).toList());
  }

  /** Those that nothing need wait for, now and as it changes. Any thread may read it. */
  public Collection<NodeId> names() {
    return Collections.unmodifiableCollection(standing);
  }

  /**
   * Spends the word for each node that has registered since the folder's cut. A member's starts up
   * to this one come with the greetings, and the folder may know them before its log does.
   */
  void onAdvance(LedgerView view, long foldersCut, Group foldersGroup) {
    long ownCut = view.registeredAt() == 0 ? Long.MAX_VALUE : view.registeredAt();
    for (NodeId node : standing) {
      if (view.map().node(node) instanceof NodeInfo info
          && info.incarnation() > (foldersGroup.has(node) ? ownCut : foldersCut)) {
        onReturn(node);
      }
    }
  }

  void onReturn(NodeId node) {
    if (standing.remove(node)) {
      LOG.warn("{}.", spent(node));
      env.io().execute(() -> record(node));
    }
  }

  private void record(NodeId node) {
    try {
      AtomicFile.write(env.disk(), FOLDER + "/" + RETURNED + node, new byte[0]);
    } catch (DiskFullException | DamagedFileException e) {
      LOG.warn("Take {} out of the option absent before the next start: {}", node, e.getMessage());
    }
  }

  /** Sentences to add to the reason for a wait, each after a full stop. */
  String advice() {
    return String.join(
        "",
        declared.stream()
            .filter(node -> !standing.contains(node))
            .map(node -> ". " + spent(node))
            .toList());
  }

  private static String spent(NodeId node) {
    return ("The option absent no longer counts for %1$s, which has run since this folder last knew of it."
            + " Take the option out or, if %1$s is lost for good now, delete %2$s/%3$s%1$s and restart this node")
        .formatted(node, FOLDER, RETURNED);
  }
}
