"""Writes the files in Spark's LZ4 in this folder. It needs pyspark."""
import glob
import os
import shutil
import tempfile

from pyspark.sql import SparkSession

spark = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()


def write(name: str, rows: int, sensor: str) -> None:
    table = spark.range(rows).selectExpr(
        f"{sensor} as sensor", "1709625600250 as time", "52.5d as lat", "13.4d as lon", "if(id % 2 = 0, 47.5d, 12.3d) as value")
    with tempfile.TemporaryDirectory() as folder:
        table.write.parquet(f"{folder}/out", compression="lz4")
        (part,) = glob.glob(f"{folder}/out/*.parquet")
        shutil.copy(part, os.path.join(os.path.dirname(os.path.abspath(__file__)), f"{name}.parquet"))


# The dictionary of the two values is as long compressed as plain.
write("spark-equal-lengths", 100, "concat('car-', id)")
# The dictionary of sensors is larger than Hadoop's buffer.
write("spark-large-page", 10_000, "concat(repeat('car-', 14), id % 5000)")
