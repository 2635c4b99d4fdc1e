package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.Checksums;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Names the entries of a ledger up to a cut. A cluster that runs on copies of its folders numbers
 * its cuts anew, so two forks of one ledger have different entries under one number. Their chains
 * differ from that cut on. Entries of releases before 0.5.0 leave the hash and the writer at 0.
 *
 * @param hash of all the entries so far
 * @param reigns which process wrote each cut, oldest first. A process only ever writes in one fork,
 *     so these stand in for the hashes of earlier cuts, which are too many to keep
 */
public record Chain(
    @JsonProperty("cut") long cut,
    @JsonProperty("hash") long hash,
    @JsonProperty("reigns") List<Reign> reigns) {
  public static final Chain NONE = new Chain(0, 0, List.of());

  /** A backup must find its predecessor's reign. So many elections take 35 hours on end. */
  static final int MOST_REIGNS = 50_000;

  /** A chain with so many may have lost earlier ones. */
  static final int RECENT_REIGNS = 500;

  /** The cuts that one leading process wrote, which end where the next reign begins. */
  public record Reign(
      @JsonProperty("firstCut") long firstCut, @JsonProperty("writer") long writer) {}

  /** The end of a chain, which is enough to find it in a longer one. */
  public record Link(
      @JsonProperty("cut") long cut,
      @JsonProperty("hash") long hash,
      @JsonProperty("writer") long writer) {}

  public Link end() {
    return new Link(cut, hash, writerOf(cut));
  }

  /** Small enough for messages and folders' notes. */
  public Chain recent() {
    int count = reigns.size();
    return new Chain(cut, hash, reigns.subList(Math.max(0, count - RECENT_REIGNS), count));
  }

  /** With one more entry, given as it is stored. */
  Chain followedBy(byte[] entry, long writer) {
    List<Reign> next =
        writer == writerOf(cut)
            ? reigns
            : Stream.concat(reigns.stream(), Stream.of(new Reign(cut + 1, writer)))
                .skip(reigns.size() < MOST_REIGNS ? 0 : 1)
                .toList();
    // Two different CRCs give 64 bits, and are quick even before Java has compiled anything.
    var crc = new CRC32();
    crc.update(entry);
    long digest = ((long) Checksums.crc32c(entry) << 32) | crc.getValue();
    return new Chain(cut + 1, (Long.rotateLeft(hash, 29) ^ digest) * 0x9E3779B97F4A7C15L, next);
  }

  /** Whether this surely is, or continues, the chain that ends so. */
  public boolean holds(Link link) {
    return canJudge(link) && matches(link);
  }

  /** Whether that process surely wrote this chain's entry at a cut. */
  public boolean hasEntry(long someCut, long writer) {
    return someCut <= cut && writer != 0 && writerOf(someCut) == writer;
  }

  /** Whether this surely has no entry of that process at a cut. */
  public boolean lacksEntry(long someCut, long writer) {
    return writer != 0
        && (someCut > cut
            || (canJudge(new Link(someCut, 0, writer)) && writerOf(someCut) != writer));
  }

  /** Whether this surely has other entries up to that cut. */
  public boolean contradicts(Link link) {
    return canJudge(link) && !matches(link);
  }

  /** Whether the two are surely of different forks. */
  public boolean partsFrom(Chain other) {
    return contradicts(other.end()) || other.contradicts(end());
  }

  private boolean canJudge(Link link) {
    return link.cut <= cut
        && (reigns.size() < RECENT_REIGNS || link.cut >= reigns.getFirst().firstCut);
  }

  private boolean matches(Link link) {
    return link.cut == cut ? link.hash == hash : link.writer == writerOf(link.cut);
  }

  /** The process that wrote one of these cuts, or 0 if that is not known. */
  public long writerOf(long someCut) {
    for (int i = reigns.size() - 1; i >= 0; i--) {
      if (reigns.get(i).firstCut <= someCut) {
        return reigns.get(i).writer;
      }
    }
    return 0;
  }
}
