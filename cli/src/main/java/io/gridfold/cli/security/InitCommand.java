package io.gridfold.cli.security;

import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import io.gridfold.cli.node.Names;
import io.gridfold.runtime.SecurityFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.bouncycastle.operator.OperatorCreationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes what is missing of a cluster's secrets, in files that only their owner can read. */
@Command(
    name = "init",
    description = {
      "Make the certificates and tokens for a cluster.",
      "Run it again on the same folder to add nodes, or to renew their certificates."
    })
public final class InitCommand implements Callable<Integer> {
  private static final List<String> RIGHTS = List.of("read", "write", "admin");
  private static final String AUTHORITY_KEY = "ca.key";

  @Option(names = "--dir", description = "Where to keep them. Default: gridfold-security.")
  private Path dir = Path.of("gridfold-security");

  @Parameters(
      arity = "1..*",
      paramLabel = "NAME=HOST[,HOST]",
      description = "A node, and each host name or address by which clients reach it.")
  private Map<String, String> nodes = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException, OperatorCreationException {
    var hosts = new LinkedHashMap<String, List<String>>();
    nodes.forEach((name, list) -> hosts.put(Names.check(name), Authority.hosts(list)));
    Authority authority = authority();
    String tokens = tokens();
    for (var node : hosts.entrySet()) {
      Path folder = dir.resolve("nodes").resolve(node.getKey());
      Authority.Pem issued = authority.issue(node.getKey(), node.getValue());
      write(folder.resolve(SecurityFolder.AUTHORITY), authority.pem().certificate());
      write(folder.resolve(SecurityFolder.CERTIFICATE), issued.certificate());
      write(folder.resolve(SecurityFolder.KEY), issued.key());
      write(folder.resolve(SecurityFolder.TOKENS), tokens);
      System.out.printf("Copy %s to node %s, for its --security.%n", folder, node.getKey());
    }
    System.out.printf(
        "Give clients %s and one of read.token, write.token and admin.token beside it.%n"
            + "Keep %s off the nodes. It is needed only to add or renew one.%n",
        dir.resolve(SecurityFolder.AUTHORITY), dir.resolve(AUTHORITY_KEY));
    return 0;
  }

  private Authority authority()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Path certificate = dir.resolve(SecurityFolder.AUTHORITY);
    Path key = dir.resolve(AUTHORITY_KEY);
    if (!Files.exists(certificate)) {
      Authority fresh = Authority.create();
      write(key, fresh.pem().key());
      write(certificate, fresh.pem().certificate());
    }
    return new Authority(new Authority.Pem(Files.readString(certificate), Files.readString(key)));
  }

  /** The text of a node's token file. */
  private String tokens() throws IOException {
    var lines = new StringBuilder();
    for (String right : RIGHTS) {
      Path file = dir.resolve(right + ".token");
      if (!Files.exists(file)) {
        byte[] secret = new byte[24];
        new SecureRandom().nextBytes(secret);
        write(file, HexFormat.of().formatHex(secret) + "\n");
      }
      lines.append(right).append(' ').append(Files.readString(file).strip()).append('\n');
    }
    return lines.toString();
  }

  private static void write(Path file, String text) throws IOException {
    Path folder =
        Files.createDirectories(file.resolveSibling(""), asFileAttribute(fromString("rwx------")));
    Path draft = Files.createTempFile(folder, "", ".new", asFileAttribute(fromString("rw-------")));
    Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
  }
}
