package io.gridfold.env;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORMapper;

/** A byte with the format's version, and then a record as CBOR with named fields. */
final class VersionedCbor {

  private final int newestVersion;
  private final CBORMapper mapper;

  private VersionedCbor(int newestVersion, boolean refusesUnknownFields) {
    this.newestVersion = newestVersion;
    mapper =
        CBORMapper.builder()
            .changeDefaultVisibility(visible -> visible.withIsGetterVisibility(Visibility.NONE))
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, refusesUnknownFields)
            .addModule(new SimpleModule().addSerializer(byte[].class, new Pieces.Sharing()))
            .build();
  }

  static VersionedCbor skippingUnknownFields(int newestVersion) {
    return new VersionedCbor(newestVersion, false);
  }

  static VersionedCbor refusingUnknownFields(int newestVersion) {
    return new VersionedCbor(newestVersion, true);
  }

  void write(int version, Object value, OutputStream bytes) {
    try {
      bytes.write(version);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    mapper.writeValue(bytes, value);
  }

  <T> T read(byte[] bytes, int from, Class<T> type) {
    int version = bytes.length == from ? 0 : bytes[from];
    if (version < 1 || version > newestVersion) {
      String problem =
          "expected a format version from 1 to " + newestVersion + " but got " + version;
      throw version > 0
          ? UnusableFolderException.ofLaterRelease(problem)
          : new IllegalArgumentException(problem);
    }
    try {
      return mapper.readValue(bytes, from + 1, bytes.length - from - 1, type);
    } catch (UnrecognizedPropertyException unknown) {
      throw UnusableFolderException.ofLaterRelease(
          "a stored record has the unknown field " + unknown.getPropertyName());
    }
  }
}
