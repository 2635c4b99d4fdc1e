package io.gridfold.identity;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Stored;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Voters;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the members' addresses on the disk of a node that is no member, and was given none. Such a
 * node stores no map, and its seeds may have moved or left by its next start. If it has moved too,
 * nobody can call it, though the members may be waiting to hear from it. Owned by the main loop.
 */
public final class SpareSeeds {
  private static final String PATH = "spare-seeds";

  /** A contact, and the node that the map showed there. */
  public record Seed(@JsonProperty("node") NodeId node, @JsonProperty("address") String address) {}

  /**
   * The file's contents.
   *
   * @param given those of the node's contacts that are a node's last address in the map
   * @param members the members' addresses
   */
  public record Saved(
      @JsonProperty("given") List<Seed> given, @JsonProperty("members") List<String> members) {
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
      return given.stream().map(Seed::address).noneMatch(contacts::has)
          ? contacts
          : new Contacts(
              contacts.founders(),
              Stream.concat(contacts.seeds().stream(), members.stream()).distinct().toList());
    }
  }

  private final Context context;
  private final Contacts contacts;
  private final Pacer writer;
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
    // A node that has moved may have made room for a trial. One that has left tells nothing more.
    List<Seed> given =
        Stream.concat(
                wanted.given.stream().filter(seed -> context.map().node(seed.node) == null),
                context.map().nodes().stream().map(node -> new Seed(node.id(), node.address())))
            .filter(seed -> contacts.has(seed.address))
            .sorted(Comparator.comparing(Seed::node))
            .toList();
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
    wanted = needless ? Saved.NONE : new Saved(given, members);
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
