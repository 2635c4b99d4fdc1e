package io.gridfold.api;

import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes and reads the status's warnings about certificates that are not valid. */
public final class CertificateWarnings {
  private static final Pattern INVALID =
      Pattern.compile("The certificate of node (\\S+) (ended|starts) at ");

  private CertificateWarnings() {}

  public static String ended(String node, Instant at) {
    return "The certificate of node %s ended at %s. Renew it with 'gridfold init' before you restart any node."
        .formatted(node, at);
  }

  public static String notStarted(String node, Instant at) {
    return "The certificate of node %s starts at %s, which its clock has not reached. Set that right before you restart any node."
        .formatted(node, at);
  }

  /** The nodes that such warnings name. */
  public static List<String> nodesIn(List<String> warnings) {
    return warnings.stream()
        .map(INVALID::matcher)
        .filter(Matcher::lookingAt)
        .map(found -> found.group(1))
        .toList();
  }
}
