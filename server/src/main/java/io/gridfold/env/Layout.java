package io.gridfold.env;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fixed binary layout of one type in a message. A record is its components in order. Numbers
 * have their full width, an enum is its ordinal, and text, arrays and lists have a count first. All
 * but primitives begin with a byte that is 0 for null. A value of any other type is embedded as
 * CBOR. Immutable.
 */
final class Layout {
  private static final int CBOR_VERSION = 1;
  private static final VersionedCbor CBOR = new VersionedCbor(CBOR_VERSION);

  private static final Map<Class<?>, Layout> PLAIN =
      Map.ofEntries(
          plain(boolean.class, (v, out) -> putFlag((Boolean) v, out), in -> in.get() != 0),
          plain(int.class, (v, out) -> out.room(4).putInt((Integer) v), ByteBuffer::getInt),
          plain(long.class, (v, out) -> out.room(8).putLong((Long) v), ByteBuffer::getLong),
          plain(double.class, (v, out) -> out.room(8).putDouble((Double) v), ByteBuffer::getDouble),
          plain(byte[].class, (v, out) -> putBytes((byte[]) v, out), Layout::getBytes),
          plain(int[].class, (v, out) -> putInts((int[]) v, out), Layout::getInts),
          plain(long[].class, (v, out) -> putLongs((long[]) v, out), Layout::getLongs),
          plain(
              String.class,
              (v, out) -> putBytes(((String) v).getBytes(UTF_8), out),
              in -> new String(getBytes(in), UTF_8)));

  private static final ClassValue<Layout> KNOWN =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          if (PLAIN.get(methodType(type).unwrap().returnType()) instanceof Layout plain) {
            return new Layout(!type.isPrimitive(), plain.writer, plain.reader);
          }
          return type.isRecord() ? ofRecord(type) : type.isEnum() ? ofEnum(type) : embedded(type);
        }
      };

  private final boolean nullable;
  private final BiConsumer<Object, BufferList> writer;
  private final Function<ByteBuffer, Object> reader;

  private Layout(
      boolean nullable,
      BiConsumer<Object, BufferList> writer,
      Function<ByteBuffer, Object> reader) {
    this.nullable = nullable;
    this.writer = writer;
    this.reader = reader;
  }

  static Layout of(Type type) {
    if (type instanceof Class<?> plain) {
      return KNOWN.get(plain);
    }
    return type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)
        ? ofList(of(generic.getActualTypeArguments()[0]))
        : embedded(type);
  }

  void write(@Nullable Object value, BufferList out) {
    if (nullable) {
      putFlag(value != null, out);
    }
    if (value != null) {
      writer.accept(value, out);
    }
  }

  @Nullable Object read(ByteBuffer in) {
    return nullable && in.get() == 0 ? null : reader.apply(in);
  }

  private static Map.Entry<Class<?>, Layout> plain(
      Class<?> type, BiConsumer<Object, BufferList> writer, Function<ByteBuffer, Object> reader) {
    return Map.entry(type, new Layout(false, writer, reader));
  }

  private static Layout ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    var layouts = new Layout[components.length];
    var getters = new MethodHandle[components.length];
    MethodHandle maker;
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int i = 0; i < components.length; i++) {
        layouts[i] = of(components[i].getGenericType());
        getters[i] =
            lookup
                .unreflect(components[i].getAccessor())
                .asType(methodType(Object.class, Object.class));
      }
      List<Class<?>> types =
          Arrays.stream(components).<Class<?>>map(RecordComponent::getType).toList();
      maker =
          lookup
              .findConstructor(type, methodType(void.class, types))
              .asSpreader(Object[].class, components.length)
              .asType(methodType(Object.class, Object.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " cannot be sent", e);
    }
    return new Layout(
        true,
        (record, out) -> {
          for (int i = 0; i < layouts.length; i++) {
            layouts[i].write(call(getters[i], record), out);
          }
        },
        in -> {
          @Nullable Object[] values = new Object[layouts.length];
          for (int i = 0; i < layouts.length; i++) {
            values[i] = layouts[i].read(in);
          }
          return Objects.requireNonNull(call(maker, values));
        });
  }

  private static @Nullable Object call(MethodHandle handle, Object argument) {
    try {
      return (Object) handle.invokeExact(argument);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new IllegalStateException(checked);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private static Layout ofEnum(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return new Layout(
        true,
        (value, out) -> out.room(1).put((byte) ((Enum<?>) value).ordinal()),
        in -> constants[in.get()]);
  }

  private static Layout ofList(Layout item) {
    return new Layout(
        true,
        (value, out) -> {
          List<?> list = (List<?>) value;
          out.room(4).putInt(list.size());
          list.forEach(one -> item.write(one, out));
        },
        in -> {
          int count = getCount(in, 1);
          var list = new ArrayList<@Nullable Object>(count);
          for (int i = 0; i < count; i++) {
            list.add(item.read(in));
          }
          return list;
        });
  }

  private static Layout embedded(Type type) {
    return new Layout(
        true,
        (value, out) -> putBytes(CBOR.encode(CBOR_VERSION, value), out),
        in -> CBOR.read(getBytes(in), 0, type));
  }

  private static void putFlag(boolean flag, BufferList out) {
    out.room(1).put((byte) (flag ? 1 : 0));
  }

  private static void putBytes(byte[] bytes, BufferList out) {
    out.room(4).putInt(bytes.length);
    out.add(bytes);
  }

  private static void putInts(int[] values, BufferList out) {
    ByteBuffer buffer = out.room(4 + 4 * values.length).putInt(values.length);
    for (int value : values) {
      buffer.putInt(value);
    }
  }

  private static void putLongs(long[] values, BufferList out) {
    ByteBuffer buffer = out.room(4 + 8 * values.length).putInt(values.length);
    for (long value : values) {
      buffer.putLong(value);
    }
  }

  private static byte[] getBytes(ByteBuffer in) {
    var bytes = new byte[getCount(in, 1)];
    in.get(bytes);
    return bytes;
  }

  private static int[] getInts(ByteBuffer in) {
    var values = new int[getCount(in, 4)];
    Arrays.setAll(values, _ -> in.getInt());
    return values;
  }

  private static long[] getLongs(ByteBuffer in) {
    var values = new long[getCount(in, 8)];
    Arrays.setAll(values, _ -> in.getLong());
    return values;
  }

  /** Checked before anything is allocated for it. */
  private static int getCount(ByteBuffer in, int leastBytesEach) {
    int count = in.getInt();
    if (count < 0 || count > in.remaining() / leastBytesEach) {
      throw new IllegalArgumentException(
          "a message has " + in.remaining() + " bytes left, but claims " + count + " items");
    }
    return count;
  }
}
