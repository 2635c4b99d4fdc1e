package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Reads the file that {@code protoc --descriptor_set_out} writes. */
final class DescriptorSet {
  private static final String HOW =
      "Make it with: protoc --include_imports --descriptor_set_out=FILE.desc FILE.proto";

  private DescriptorSet() {}

  /** The message of a full name. */
  static Descriptor find(Path file, String name) throws IOException {
    List<Descriptor> all =
        files(file).stream().flatMap(one -> withNested(one.getMessageTypes())).toList();
    for (Descriptor message : all) {
      if (message.getFullName().equals(name.replaceFirst("^\\.", ""))) {
        return message;
      }
    }
    // The file that was asked for comes after those that it imports.
    List<String> names =
        all.stream()
            .filter(one -> one.getFile().equals(all.getLast().getFile()))
            .map(Descriptor::getFullName)
            .toList();
    throw new IOException(
        "%s has no message %s. Give its full name, such as: %s"
            .formatted(file, name, printable(String.join(", ", names), 300)));
  }

  private static Stream<Descriptor> withNested(List<Descriptor> messages) {
    return messages.stream()
        .flatMap(one -> Stream.concat(Stream.of(one), withNested(one.getNestedTypes())));
  }

  private static List<FileDescriptor> files(Path file) throws IOException {
    var built = new LinkedHashMap<String, FileDescriptor>();
    try {
      var left =
          new ArrayList<>(FileDescriptorSet.parseFrom(Files.readAllBytes(file)).getFileList());
      while (!left.isEmpty()) {
        FileDescriptorProto next =
            left.stream()
                .filter(one -> built.keySet().containsAll(one.getDependencyList()))
                .findFirst()
                .orElseThrow(() -> new IOException(file + " lacks files that it imports. " + HOW));
        left.remove(next);
        var imports = next.getDependencyList().stream().map(built::get);
        built.put(
            next.getName(), FileDescriptor.buildFrom(next, imports.toArray(FileDescriptor[]::new)));
      }
    } catch (InvalidProtocolBufferException | DescriptorValidationException e) {
      throw new IOException(file + " is no descriptor set. " + HOW, e);
    }
    if (built.isEmpty()) {
      throw new IOException(file + " is no descriptor set. " + HOW);
    }
    return List.copyOf(built.values());
  }
}
