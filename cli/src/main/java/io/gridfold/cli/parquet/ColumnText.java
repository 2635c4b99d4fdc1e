package io.gridfold.cli.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Times;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.time.LocalDate;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the cells of a Parquet column are spelt, which is as a CSV would have them.
 *
 * @param ofBatch gives the cells of a reader's current batch
 */
record ColumnText(boolean isNumber, Function<ColumnReader, Cells> ofBatch) {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;
  private static final long DAY_MILLIS = 86_400_000;

  /** Far more than the name of a hemisphere takes. */
  private static final int SHORT_BYTES = 32;

  /** One batch of a column. */
  interface Cells {
    /** Only for a cell that is not null. */
    void append(int row, StringBuilder out) throws CharacterCodingException;
  }

  private interface BinarySpelling {
    void append(ByteBuffer cell, StringBuilder out) throws CharacterCodingException;
  }

  private interface WholeSpelling {
    void append(long cell, StringBuilder out);
  }

  /** Some writers do not mark their text as such. */
  static boolean isText(ColumnSchema column) {
    return switch (column.logicalType()) {
      case null ->
          column.type() == PhysicalType.BYTE_ARRAY
              || column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
      case LogicalType.StringType _, LogicalType.EnumType _ -> true;
      default -> false;
    };
  }

  /** For text that is only searched for hemispheres, and may as well be a shape or a picture. */
  static ColumnText ofUnread(ColumnSchema column) {
    return binary(
        false,
        (cell, out) -> {
          if (unpadded(column, cell).remaining() <= SHORT_BYTES) {
            out.append(UTF_8.decode(cell));
          }
        });
  }

  /** As {@link #of}, but a tag may list {@code true} and {@code false}. */
  static ColumnText ofTag(ColumnSchema column, @Nullable LogicalType declared) {
    if (column.type() != PhysicalType.BOOLEAN) {
      return of(column, declared);
    }
    return new ColumnText(
        false,
        batch -> {
          boolean[] cells = batch.getBooleans();
          return (row, out) -> out.append(cells[row]);
        });
  }

  /**
   * Throws {@link BadInputException} for a type that no field of a reading can have.
   *
   * @param declared as the footer has it. Hardwood drops one that does not fit the physical type
   */
  static ColumnText of(ColumnSchema column, @Nullable LogicalType declared) {
    LogicalType meant =
        declared != null && column.logicalType() == null
            ? misfit(column, declared)
            : column.logicalType();
    return switch (meant) {
      case null -> plain(column);
      case LogicalType.NullType _, LogicalType.StringType _, LogicalType.EnumType _ ->
          plain(column);
      case LogicalType.IntType type when type.isSigned() -> plain(column);
      case LogicalType.IntType _ -> {
        long mask = column.type() == PhysicalType.INT32 ? 0xffff_ffffL : -1;
        yield whole(true, (cell, out) -> out.append(Long.toUnsignedString(cell & mask)));
      }
      case LogicalType.DecimalType type
          when column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64 ->
          whole(
              true,
              (cell, out) -> out.append(BigDecimal.valueOf(cell, type.scale()).toPlainString()));
      case LogicalType.DecimalType type ->
          binary(
              true,
              (cell, out) -> {
                var unscaled =
                    new BigInteger(
                        cell.array(), cell.arrayOffset() + cell.position(), cell.remaining());
                out.append(new BigDecimal(unscaled, type.scale()).toPlainString());
              });
      case LogicalType.TimestampType type ->
          whole(
              false,
              (cell, out) -> appendTime(millis(cell, type.unit()), type.isAdjustedToUTC(), out));
      case LogicalType.DateType _ ->
          whole(false, (cell, out) -> out.append(LocalDate.ofEpochDay(cell)));
      case LogicalType.TimeType type ->
          whole(
              false,
              (cell, out) -> {
                long millis = millis(cell, type.unit());
                // Writers mark a time of day as UTC whether it is or not, so its zone must be
                // given.
                out.append(
                    String.format(
                        Locale.ROOT,
                        "%02d:%02d:%02d.%03d",
                        millis / 3_600_000,
                        millis / 60_000 % 60,
                        millis / 1000 % 60,
                        millis % 1000));
              });
      case LogicalType.UuidType _ ->
          binary(false, (cell, out) -> out.append(new UUID(cell.getLong(), cell.getLong())));
      default -> throw unreadable(column, meant);
    };
  }

  /** How to read a column that breaks Parquet's rules, if its meaning is clear all the same. */
  private static @Nullable LogicalType misfit(ColumnSchema column, LogicalType declared) {
    boolean whole = column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64;
    return switch (declared) {
      case LogicalType.DecimalType _ when whole || isText(column) -> declared;
      case LogicalType.IntType _ when whole -> declared;
      case LogicalType.StringType _, LogicalType.EnumType _ when isText(column) -> declared;
      case LogicalType.TimestampType _ when column.type() == PhysicalType.INT96 -> null;
      default -> throw unreadable(column, declared + " in " + column.type());
    };
  }

  private static ColumnText plain(ColumnSchema column) {
    return switch (column.type()) {
      case INT32, INT64 -> whole(true, (cell, out) -> out.append(cell));
      case INT96 -> binary(false, ColumnText::appendInt96);
      case FLOAT ->
          new ColumnText(
              true,
              batch -> {
                float[] cells = batch.getFloats();
                return (row, out) -> out.append(cells[row]);
              });
      case DOUBLE ->
          new ColumnText(
              true,
              batch -> {
                double[] cells = batch.getDoubles();
                return (row, out) -> appendDouble(cells[row], out);
              });
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        CharsetDecoder strict = UTF_8.newDecoder();
        yield binary(false, (cell, out) -> out.append(strict.decode(unpadded(column, cell))));
      }
      case BOOLEAN -> throw unreadable(column, column.type());
    };
  }

  /** Takes off the NULs that fill text up to a fixed length. */
  private static ByteBuffer unpadded(ColumnSchema column, ByteBuffer cell) {
    while (column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY
        && cell.hasRemaining()
        && cell.get(cell.limit() - 1) == 0) {
      cell.limit(cell.limit() - 1);
    }
    return cell;
  }

  /**
   * A time with an exponent would pass for a rounded one, as a float's is and a double's is not.
   */
  private static void appendDouble(double cell, StringBuilder out) {
    if (Math.abs(cell) >= 1e7 && Double.isFinite(cell)) {
      out.append(BigDecimal.valueOf(cell).toPlainString());
    } else {
      out.append(cell);
    }
  }

  /** The older timestamp has nanoseconds of a Julian day. Writers differ on its zone. */
  private static void appendInt96(ByteBuffer cell, StringBuilder out) {
    long nanos = cell.order(ByteOrder.LITTLE_ENDIAN).getLong();
    long day = cell.getInt() - JULIAN_DAY_OF_1970;
    appendTime(day * DAY_MILLIS + millis(nanos, LogicalType.TimeUnit.NANOS), false, out);
  }

  private static void appendTime(long millis, boolean isUtc, StringBuilder out) {
    String text = Times.format(millis);
    out.append(text, 0, text.length() - (isUtc ? 0 : "Z".length()));
  }

  private static long millis(long time, LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> time;
      case MICROS -> Math.floorDiv(time, 1_000);
      case NANOS -> Math.floorDiv(time, 1_000_000);
    };
  }

  private static ColumnText whole(boolean isNumber, WholeSpelling spelling) {
    return new ColumnText(
        isNumber,
        batch -> {
          if (batch.getColumnSchema().type() == PhysicalType.INT32) {
            int[] cells = batch.getInts();
            return (row, out) -> spelling.append(cells[row], out);
          }
          long[] cells = batch.getLongs();
          return (row, out) -> spelling.append(cells[row], out);
        });
  }

  private static ColumnText binary(boolean isNumber, BinarySpelling spelling) {
    return new ColumnText(
        isNumber,
        batch -> {
          BinaryValues cells = batch.getBinaryValues();
          return (row, out) ->
              spelling.append(
                  ByteBuffer.wrap(cells.buffer(row), cells.start(row), cells.length(row)), out);
        });
  }

  private static BadInputException unreadable(ColumnSchema column, Object type) {
    return new BadInputException(
        "the column "
            + BadInputException.quote(column.fieldPath().toString())
            + " has the type "
            + type
            + ", which is not read; write it as text, integers, floats of 32 or 64 bits, decimals or times");
  }
}
