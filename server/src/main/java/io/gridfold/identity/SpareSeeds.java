package io.gridfold.identity;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Pacer;
import io.gridfold.env.Stored;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Voters;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps the members' addresses on the disk of a node that is no member, and was given none. Such a
 * node stores no map, and its seeds may have moved or left by its next start. If it has moved too,
 * nobody can call it, though the members may be waiting to hear from it. Owned by the main loop.
 */
public final class SpareSeeds {
  private static final String PATH = "seeds";

  /**
   * The file's contents.
   *
   * @param given those of the node's contacts that have been in the map
   * @param members the members' addresses
   */
  public record Saved(
      @JsonProperty("given") List<String> given, @JsonProperty("members") List<String> members) {
    private static final Saved NONE = new Saved(List.of(), List.of());

    /** Blocks on the disk. A damaged file counts as none, and is written again if it is needed. */
    public static Saved read(Disk disk) {
      try {
        byte[] body = CheckedFile.read(disk, PATH);
        return body == null ? NONE : Stored.decode(body, Saved.class);
      } catch (DamagedFileException _) {
        return NONE;
      }
    }

    /** A folder that is given other contacts may be a copy, and must dial only those. */
    public Contacts addTo(Contacts contacts) {
      return given.stream().noneMatch(contacts::has)
          ? contacts
          : new Contacts(
              contacts.founders(),
              Stream.concat(contacts.seeds().stream(), members.stream()).distinct().toList());
    }
  }

  private final Context context;
  private final Contacts contacts;
  private final Pacer writer;
  private final TreeSet<String> given = new TreeSet<>();
  private Saved saved;
  private Saved wanted;
  private long plannedAt = -1;
  private boolean writing;

  /** Takes the contacts as they were given, and what the folder held. */
  public SpareSeeds(Context context, Contacts contacts, Saved found) {
    this.context = context;
    this.contacts = contacts;
    saved = found;
    wanted = found;
    found.given.stream().filter(contacts::has).forEach(given::add);
    writer = new Pacer(context.loop(), () -> Tuning.SECONDS, this::write);
  }

  /** Once the ledger has accounted for the folder, call it whenever the view advances. */
  public void wake() {
    Voters voters = context.map().header().voters();
    long changedAt = Math.max(context.map().nodesChangedAt(), voters.changedAt());
    if (plannedAt == changedAt) {
      return;
    }
    plannedAt = changedAt;
    context.map().nodes().stream().map(NodeInfo::address).filter(contacts::has).forEach(given::add);
    List<String> members =
        context.map().nodes().stream()
            .filter(node -> voters.contains(node.id()) && !node.address().isEmpty())
            .map(NodeInfo::address)
            .sorted()
            .toList();
    boolean needless =
        given.isEmpty()
            || voters.contains(context.self())
            || members.stream().anyMatch(contacts::has);
    wanted = needless ? Saved.NONE : new Saved(List.copyOf(given), members);
    if (!wanted.equals(saved)) {
      writer.soon();
    }
  }

  private void write() {
    if (writing || wanted.equals(saved)) {
      return;
    }
    writing = true;
    Saved next = wanted;
    context
        .loop()
        .offload(
            context.env().io(),
            () -> CheckedFile.write(context.env().disk(), PATH, Stored.encode(next)),
            hadRoom -> {
              writing = false;
              saved = hadRoom ? next : saved;
              if (!wanted.equals(saved)) {
                writer.soon();
              }
            });
  }
}
