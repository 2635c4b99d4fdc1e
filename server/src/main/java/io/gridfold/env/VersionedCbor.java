package io.gridfold.env;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.util.function.Supplier;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORMapper;

/** A byte with the format's version, and then a record as CBOR with named fields. */
final class VersionedCbor {

  private final int newestVersion;
  private final CBORMapper mapper;

  VersionedCbor(int newestVersion) {
    this.newestVersion = newestVersion;
    mapper =
        CBORMapper.builder()
            .addModule(new SimpleModule().setValueInstantiators(new DirectCreators()))
            .changeDefaultVisibility(visible -> visible.withIsGetterVisibility(Visibility.NONE))
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
  }

  byte[] encode(int version, Object value) {
    var bytes = new ByteArrayBuilder(512);
    write(version, value, bytes);
    return bytes.toByteArray();
  }

  void write(int version, Object value, OutputStream bytes) {
    try {
      bytes.write(version);
      mapper.writeValue(bytes, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (DatabindException e) {
      throw unwrapped(e);
    }
  }

  <T> T read(byte[] bytes, int from, Class<T> type) {
    return type.cast(read(bytes, from, (Type) type));
  }

  Object read(byte[] bytes, int from, Type type) {
    return read(
        bytes.length == from ? 0 : bytes[from],
        () ->
            mapper.readValue(bytes, from + 1, bytes.length - from - 1, mapper.constructType(type)));
  }

  <T> T read(FileRange bytes, Class<T> type) {
    return read((byte) bytes.read(), () -> mapper.readValue(bytes, type));
  }

  private <T> T read(int version, Supplier<T> record) {
    if (version < 1 || version > newestVersion) {
      String problem =
          "expected a format version from 1 to " + newestVersion + " but got " + version;
      throw version > 0
          ? UnusableFolderException.ofLaterRelease(problem)
          : new IllegalArgumentException(problem);
    }
    try {
      return record.get();
    } catch (UnrecognizedPropertyException unknown) {
      throw UnusableFolderException.ofLaterRelease(
          "a stored record has the unknown field " + unknown.getPropertyName());
    } catch (DatabindException e) {
      throw unwrapped(e);
    }
  }

  /** Callers know a disk's troubles by their types, and Jackson wraps what a stream throws. */
  private static RuntimeException unwrapped(DatabindException e) {
    return switch (e.getCause()) {
      case DiskFullException full -> full;
      case DamagedFileException damage -> damage;
      case UncheckedIOException failure -> failure;
      case null, default -> e;
    };
  }
}
