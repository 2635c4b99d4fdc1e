"""Writes the files of fastparquet in this folder. Its pages have zeros after their values."""
import os

import fastparquet
import pandas as pd

os.chdir(os.path.dirname(os.path.abspath(__file__)))
pd.options.future.infer_string = False

# The two readings of make.py in turn, and last a row with no value. Booleans are padded only after whole bytes.
FRAME = pd.DataFrame({
    "sensor": ["'Zürich, \"1\"", " b"] * 8,
    "time": pd.to_datetime([1709625600250, 1709625700000] * 8, unit="ms", utc=True),
    "lat": [52.5200066, -0.0000001] * 8,
    "lon": [13.4, -180.0] * 8,
    "value": [1.234, -47.0] * 7 + [0.0, None],
    "class": [True, False] * 8,
})
fastparquet.write("fastparquet-snappy.parquet", FRAME, compression="SNAPPY")
fastparquet.write("fastparquet-plain.parquet", FRAME.astype({"sensor": "category"}), has_nulls=["value"], row_group_offsets=8)

PAIR = pd.DataFrame({"sensor": ["a", "b"], "time": pd.to_datetime([1767600000000] * 2, unit="ms", utc=True),
                     "lat": 52.5, "lon": 13.25, "value": 1.0})
for name, engine in (("appended", "pyarrow"), ("appended-control", "fastparquet")):
    PAIR.to_parquet(f"fastparquet-{name}.parquet", engine=engine)
    PAIR.assign(sensor=["c", "d"]).to_parquet(f"fastparquet-{name}.parquet", engine="fastparquet", append=True)
PAIR[:0].to_parquet("fastparquet-empty.parquet", engine="fastparquet")
PAIR[:0].to_parquet("fastparquet-empty-control.parquet", engine="pyarrow")

fastparquet.writer.DATAPAGE_VERSION = 2
fastparquet.write("fastparquet-second.parquet", FRAME, compression="ZSTD")
