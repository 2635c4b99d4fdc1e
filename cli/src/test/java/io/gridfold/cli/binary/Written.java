package io.gridfold.cli.binary;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.io.EncoderFactory;

/** Records and schemas that a test makes up, written by the formats' own libraries. */
public final class Written {
  private Written() {}

  /** A record of fields such as {@code "sensor:string time:long"}. */
  public static String schema(String fields) {
    return Stream.of(fields.split(" ", -1))
        .map(
            field -> "{\"name\":\"%s\",\"type\":\"%s\"}".formatted((Object[]) field.split(":", -1)))
        .collect(Collectors.joining(",", "{\"type\":\"record\",\"name\":\"R\",\"fields\":[", "]}"));
  }

  /** Longs, doubles, strings and bytes, one after another. */
  public static byte[] avro(Object... values) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    for (Object value : values) {
      switch (value) {
        case Long number -> out.writeLong(number);
        case Double number -> out.writeDouble(number);
        case String text -> out.writeString(text);
        default -> out.writeBytes((byte[]) value);
      }
    }
    return bytes.toByteArray();
  }

  /** Messages of proto3 such as {@code "Feed name:string cars:Car[]"}. */
  public static byte[] descriptor(String... messages) {
    var file = FileDescriptorProto.newBuilder().setName("a.proto").setSyntax("proto3");
    for (String message : messages) {
      String[] words = message.split(" ", -1);
      var type = file.addMessageTypeBuilder().setName(words[0]);
      for (int number = 1; number < words.length; number++) {
        String[] parts = words[number].replace("[]", "").split(":", -1);
        var field = type.addFieldBuilder().setName(parts[0]).setNumber(number);
        if (words[number].endsWith("[]")) {
          field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
        }
        if (Character.isUpperCase(parts[1].charAt(0))) {
          field.setType(FieldDescriptorProto.Type.TYPE_MESSAGE).setTypeName("." + parts[1]);
        } else {
          field.setType(
              FieldDescriptorProto.Type.valueOf("TYPE_" + parts[1].toUpperCase(Locale.ROOT)));
        }
      }
    }
    return FileDescriptorSet.newBuilder().addFile(file).build().toByteArray();
  }

  /** Fields from number 1 on. As proto3 does, it leaves out a number that is 0, and a null. */
  public static byte[] message(Object... values) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(bytes);
    for (int at = 0; at < values.length; at++) {
      switch (values[at]) {
        case null -> {}
        case Number number when number.doubleValue() == 0 -> {}
        case Long number -> out.writeInt64(at + 1, number);
        case Double number -> out.writeDouble(at + 1, number);
        case String text -> out.writeString(at + 1, text);
        default -> out.writeByteArray(at + 1, (byte[]) values[at]);
      }
    }
    out.flush();
    return bytes.toByteArray();
  }
}
