"""Writes the Parquet files in this folder. It needs pyarrow and DuckDB."""
import datetime
import decimal
import os
import uuid

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

os.chdir(os.path.dirname(os.path.abspath(__file__)))

# Each column spells a field of the same two readings. Local times are those of Berlin.
MILLIS = [1709625600250, 1709625700000]
LOCAL = [datetime.datetime(2024, 3, 5, 9, 0, 0, 250_900), datetime.datetime(2024, 3, 5, 9, 1, 40)]
VALUES = [decimal.Decimal("1.234"), decimal.Decimal("-47")]
TYPES = pa.table({
    "sensor": ["'Zürich, \"1\"", " b"],
    "time": pa.array(MILLIS, pa.timestamp("ms", "UTC")),
    "Latitude": [52.5200066, -0.0000001],
    "lng": [13.4, -180.0],
    "value": [1.234, -47.0],
    "unsigned": pa.array([4294967295, 7], pa.uint32()),
    "uuid": pa.array([uuid.UUID(int=1).bytes, uuid.UUID(int=2 ** 127).bytes], pa.uuid()),
    "nanos": pa.array([t * 10 ** 6 + 999_999 for t in MILLIS], pa.timestamp("ns", "America/Chicago")),
    "local": LOCAL,
    "day": [t.date() for t in LOCAL],
    "clock": [t.time() for t in LOCAL],
    "micros": [t * 1000 for t in MILLIS],
    "double_time": [float(t) for t in MILLIS],
    "float_time": pa.array([float(t) for t in MILLIS], pa.float32()),
    "text_time": ["2024-03-05T09:00:00.25+01:00", "2024-03-05 08:01:40Z"],
    "float": pa.array([1.234, -47], pa.float32()),
    "decimal": pa.array(VALUES, pa.decimal128(30, 3)),
    "text": ["1.234", " -47 "],
    "nested": [{"speed": 1.234}, {"speed": -47.0}],
    "list": [[1, 2], []],
    "flag": [True, False],
    "holes": [None, float("nan")],
    "latin": [b"a", b"Z\xfcrich"],
})
pq.write_table(TYPES, "types.parquet", store_schema=False)
PLAIN = TYPES.select(range(5))
for codec in ("gzip", "zstd", "lz4", "brotli"):
    pq.write_table(PLAIN, f"{codec}.parquet", compression=codec, store_schema=False)
pq.write_table(PLAIN, "int96.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
SOUTH = PLAIN.append_column("ns", [["S", None]]).append_column("ew", [["E", None]])
pq.write_table(SOUTH, "south.parquet", store_schema=False)
for name, kind in (("unmarked", pa.binary()), ("fixed", pa.binary(2))):
    letters = [pa.array([letter.ljust(2 if name == "fixed" else 1, b"\0"), None], kind) for letter in (b"S", b"E")]
    table = PLAIN.append_column("ns", letters[0]).append_column("ew", letters[1])
    pq.write_table(table, f"south-{name}.parquet", store_schema=False)
pq.write_table(SOUTH.rename_columns([*PLAIN.column_names, "", ""]), "south-unnamed.parquet", store_schema=False)
ODD = PLAIN
for name, cells in (("", ["first", "second"]), ("note", ["a", "b"]), ("note", ["c", None]), ("a.b", ["c", "d"]),
                    ("a", [{"b": "c"}, None]), ("shape", [b"\xff", b"\xfe" * 100]), ("ignition", [True, False]),
                    ("padded", pa.array([b"ab\0\0", b"abcd"], pa.binary(4)))):
    ODD = ODD.append_column(name, [cells])
pq.write_table(ODD, "odd.parquet", store_schema=False)
pq.write_table(PLAIN.append_column("wind", [["W", "W"]]).append_column("rain", [["N", "Y"]]), "wind.parquet", store_schema=False)
pq.write_table(PLAIN.slice(0, 0), "empty.parquet", store_schema=False)
duckdb.sql("copy (select * replace (value::decimal(9, 3) as value) from PLAIN) to 'duckdb.parquet'")
duckdb.sql("pragma add_parquet_key('key', '0123456789012345'); set force_mbedtls_unsafe = 'true'")
duckdb.sql("copy PLAIN to 'encrypted.parquet' (encryption_config {footer_key: 'key'})")

# The pictures' codec would refuse the file if they were read.
pq.write_table(TYPES.select(range(5)).append_column("picture", [[b"1" * 40_000, b"2" * 40_000]]), "pictures.parquet",
               compression={"picture": "brotli"})
