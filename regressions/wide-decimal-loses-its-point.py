"""A Parquet column of DECIMAL(10,2) in 32 bits holds 47.50. It must be stored as 47.5, or be refused.

The control has DECIMAL(9,2).
"""
import struct

from harness.backups import lone
from harness.one_row_parquet import load
from harness.trial import CONTROL, Verdict, run

INT32, CONVERTED_TYPE, SCALE, PRECISION, DECIMAL = 1, 6, 7, 8, 5


def trial() -> Verdict:
    node = lone()
    status, said = load(node, (INT32, {CONVERTED_TYPE: DECIMAL, SCALE: 2, PRECISION: 9 if CONTROL else 10}, struct.pack("<i", 4750)))
    if status != 0:
        return False, said
    stored = node.must("GET", "/v1/datasets/speed/aggregate").json()["windows"][0]["sum"]
    return stored != 47.5, f"import exited with 0, and 47.50 is stored as {stored}"


run(trial)
