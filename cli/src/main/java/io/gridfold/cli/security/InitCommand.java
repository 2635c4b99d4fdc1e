package io.gridfold.cli.security;

import static io.gridfold.cli.security.SecretsFolder.write;

import io.gridfold.cli.node.Names;
import io.gridfold.http.client.Right;
import io.gridfold.http.client.Tokens;
import io.gridfold.runtime.SecurityFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.bouncycastle.operator.OperatorCreationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Makes what is missing of a cluster's secrets, and new certificates for the named nodes. */
@Command(
    name = "init",
    description = {
      "Make the certificates and tokens for a cluster.",
      "Run it again on the same folder to add nodes, or to renew their certificates. That keeps the tokens."
    })
public final class InitCommand implements Callable<Integer> {
  private static final String AUTHORITY_KEY = "ca.key";

  @Mixin private SecretsFolder secrets = new SecretsFolder();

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
    for (var node : hosts.entrySet()) {
      Path folder = secrets.nodes().resolve(node.getKey());
      Authority.Pem issued = authority.issue(node.getKey(), node.getValue());
      boolean isNew = !Files.exists(folder.resolve(SecurityFolder.TOKENS));
      if (isNew) {
        write(folder.resolve(SecurityFolder.TOKENS), tokensOfANewNode());
      }
      write(folder.resolve(SecurityFolder.AUTHORITY), authority.pem().certificate());
      write(folder.resolve(SecurityFolder.CERTIFICATE), issued.certificate());
      write(folder.resolve(SecurityFolder.KEY), issued.key());
      System.out.printf(
          isNew
              ? "Copy the files in %s to node %s, for its --security.%n"
              : "Copy node.pem and node.key from %s to node %s, which takes them as it runs.%n",
          folder,
          node.getKey());
    }
    System.out.printf(
        "Give each client %s, and the one .token file beside it that its job needs.%n"
            + "Keep %s off the nodes. It is needed only to add or renew one.%n",
        secrets.file(SecurityFolder.AUTHORITY), secrets.file(AUTHORITY_KEY));
    return 0;
  }

  private Authority authority()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Path certificate = secrets.file(SecurityFolder.AUTHORITY);
    Path key = secrets.file(AUTHORITY_KEY);
    if (!Files.exists(certificate)) {
      if (Files.exists(key)) {
        throw new IOException(
            "%s is missing, but its key is there. Copy it back from a node's folder, or delete %s to make a new authority, which no present node or client trusts"
                .formatted(certificate, key));
      }
      Authority fresh = Authority.create();
      write(key, fresh.pem().key());
      write(certificate, fresh.pem().certificate());
      System.out.printf(
          "Made a new authority in %s, which no existing node or client trusts.%n", certificate);
    }
    return new Authority(new Authority.Pem(Files.readString(certificate), Files.readString(key)));
  }

  /** Those of the other nodes. Where they differ, either choice could revive a revoked token. */
  private List<String> tokensOfANewNode() throws IOException {
    var lists = secrets.tokenLists();
    if (lists.isEmpty()) {
      return firstTokens();
    }
    var first = lists.firstEntry();
    for (var other : lists.entrySet()) {
      if (!Tokens.parse(first.getValue()).isSameAs(Tokens.parse(other.getValue()))) {
        throw new IOException(
            "%s and %s list different tokens. Copy the right one over the other, so that it is clear which a new node gets"
                .formatted(first.getKey(), other.getKey()));
      }
    }
    return first.getValue();
  }

  private List<String> firstTokens() throws IOException {
    var lines = new ArrayList<String>();
    for (Right right : Right.values()) {
      String name = right.word();
      boolean kept = Files.exists(secrets.tokenFile(name));
      lines.add(
          name + " " + (kept ? secrets.token(name) : secrets.newToken(name)) + " name=" + name);
    }
    return lines;
  }
}
