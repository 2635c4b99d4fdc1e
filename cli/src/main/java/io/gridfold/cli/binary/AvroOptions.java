package io.gridfold.cli.binary;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that go with {@code --format avro}. */
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class AvroOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--schema-registry",
      paramLabel = "URL",
      description = "For Avro that begins with a zero byte and its schema's id.")
  private @Nullable URI registry;

  @Option(
      names = "--registry-credentials",
      paramLabel = "FILE",
      description = "Holds user:password for the registry.")
  private @Nullable Path credentials;

  @Option(
      names = "--registry-ca-file",
      paramLabel = "FILE",
      description = "The authority of the registry's certificate, as PEM.")
  private @Nullable Path caFile;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "For Avro with no prefix: the schema that it was written with.")
  private @Nullable Path schema;

  /** Null unless that format is chosen. */
  public @Nullable BinaryFormat format(boolean isChosen, Consumer<String> notices)
      throws IOException {
    if (registry == null && (credentials != null || caFile != null)) {
      throw wrong("--registry-credentials and --registry-ca-file need --schema-registry");
    }
    if (isChosen && registry != null && schema == null) {
      return BinaryFormat.avro(
          new SchemaRegistry(
              new RegistryCalls(registry, credentials, caFile, notices), SchemaRegistry.MOST_LAG));
    }
    if (isChosen && registry == null && schema != null) {
      return BinaryFormat.avro(schema);
    }
    if (isChosen || registry != null || schema != null) {
      throw wrong("--format avro goes with either --schema-registry or --schema");
    }
    return null;
  }

  private ParameterException wrong(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
