"""`export -o` must not replace an export that was edited. It does if that has too few rows for their order to show the edit.

The control has 60 rows.
"""
import subprocess

from harness.cluster import PORT, Cluster
from harness.trial import CONTROL, GRIDFOLD, Verdict, run


def trial() -> Verdict:
    cluster = Cluster("a", memory="512m")
    [node] = cluster.start()
    node.store("speed", "".join(f"car{i},2024-03-05T08:00:00Z,52.5,13.4,{i}.5\n" for i in range(60 if CONTROL else 1)))
    file = cluster.folder / "speed.csv"
    export = [str(GRIDFOLD), "export", "--dataset", "speed", "-o", str(file), "--url", f"http://{node.host}:{PORT}"]
    subprocess.run(export, check=True)
    edited = file.read_text().replace(",0.5\n", ",0.7\n")
    file.write_text(edited)
    subprocess.run(export)
    kept = any(each.read_text() == edited for each in cluster.folder.glob("speed.csv*"))
    return not kept, f"the edited export was {'kept' if kept else 'replaced'}"


run(trial)
