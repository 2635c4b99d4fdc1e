package io.gridfold.cli.binary;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that go with {@code --format protobuf}. */
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class ProtobufOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--descriptor",
      paramLabel = "FILE",
      description = "For Protobuf: what protoc --include_imports --descriptor_set_out writes.")
  private @Nullable Path descriptor;

  @Option(
      names = "--message",
      paramLabel = "NAME",
      description = "For Protobuf: the message's full name, such as transit_realtime.FeedMessage.")
  private @Nullable String message;

  /** Null unless that format is chosen. */
  public @Nullable BinaryFormat format(boolean isChosen) throws IOException {
    if (isChosen && descriptor != null && message != null) {
      return BinaryFormat.protobuf(descriptor, message);
    }
    if (isChosen || descriptor != null || message != null) {
      throw new ParameterException(
          spec.commandLine(), "--format protobuf, --descriptor and --message go together");
    }
    return null;
  }
}
