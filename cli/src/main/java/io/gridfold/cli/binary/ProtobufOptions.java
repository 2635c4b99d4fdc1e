package io.gridfold.cli.binary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

  @Option(
      names = "--schema-index",
      paramLabel = "ID=INDEX",
      split = ",",
      description =
          "For Protobuf: the message's place in a registry's schema, from 0, as in 7=1 or 7=1.0.")
  private Map<Integer, String> indexes = new HashMap<>();

  /** Null unless that format is chosen. */
  public @Nullable BinaryFormat format(boolean isChosen) throws IOException {
    if (isChosen && descriptor != null && message != null) {
      return BinaryFormat.protobuf(descriptor, message, indexes());
    }
    if (isChosen || descriptor != null || message != null) {
      throw new ParameterException(
          spec.commandLine(), "--format protobuf, --descriptor and --message go together");
    }
    if (!indexes.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "--schema-index needs --format protobuf");
    }
    return null;
  }

  private Map<Integer, List<Integer>> indexes() {
    var all = new HashMap<Integer, List<Integer>>();
    indexes.forEach((id, index) -> {
      if (!index.matches("\\d{1,9}(\\.\\d{1,9}){0,63}")) {
        throw new ParameterException(
            spec.commandLine(), "--schema-index takes such as 7=1, or 7=1.0 for a nested message");
      }
      all.put(id, Stream.of(index.split("\\.", -1)).map(Integer::valueOf).toList());
    });
    return all;
  }
}
