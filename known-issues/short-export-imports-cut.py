"""A part of an export must not import as whole. One of under 12 rows does, since an ordinary file has the same text.

The control's part has 20 rows.
"""
import subprocess

from harness.cluster import PORT, Cluster
from harness.trial import CONTROL, GRIDFOLD, Verdict, run


def trial() -> Verdict:
    cluster = Cluster("a", memory="512m")
    [node] = cluster.start()
    node.store("speed", "".join(f"car{i},2024-03-05T08:00:00Z,52.5,13.4,{i}\n" for i in range(30)))
    rows = 20 if CONTROL else 5
    part = cluster.folder / "part.csv"
    part.write_text("".join(node.must("GET", "/v1/datasets/speed/readings").text.splitlines(keepends=True)[:1 + rows]))
    status = subprocess.run([GRIDFOLD, "import", "--dataset", "copy", part, "--url", f"http://{node.host}:{PORT}"]).returncode
    return status == 0, f"the import of an export's first {rows} rows exited with {status}"


run(trial)
