"""Sound files of fastparquet must import: one of pyarrow's that it has appended to, and an empty part beside a full one.

In the control fastparquet began the first file too, and pyarrow wrote the empty part. `make-fastparquet.py` made them.
"""
import subprocess

from harness.backups import lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, HOME, Verdict, run

SAMPLES = HOME / "cli/src/test/resources/parquet"


def trial() -> Verdict:
    node, end = lone(), "-control" if CONTROL else ""
    results = [subprocess.run([GRIDFOLD, "import", "--dataset=speed", f"--url=http://{node.host}:{PORT}",
                               *(SAMPLES / f"fastparquet-{name}.parquet" for name in names)], capture_output=True, text=True)
               for names in ([f"appended{end}"], ["appended-control", f"empty{end}"])]
    return any(one.returncode for one in results), "; ".join(f"exit {one.returncode}: {one.stderr or one.stdout}" for one in results)


run(trial)
