"""fastparquet ends each data page of version 1 with eight zeros. Such a file must import.

The control leaves the zeros out.
"""
from harness.backups import lone
from harness.one_row_parquet import double, load
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    status, said = load(lone(), double(47.5), bytes(0 if CONTROL else 8), "fastparquet-python version 2025.12.0 (build 0)")
    return status != 0, f"import exited with {status}: {said}"


run(trial)
