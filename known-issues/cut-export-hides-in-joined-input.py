"""A part of an export must not import as whole. With no header to show where the next export begins, that one's rows complete it.

The control has CSV, whose header is repeated.
"""
import subprocess

from harness.cluster import PORT, Cluster
from harness.trial import CONTROL, GRIDFOLD, Verdict, run


def trial() -> Verdict:
    cluster = Cluster("a", memory="512m")
    [node] = cluster.start()
    url, form = f"--url=http://{node.host}:{PORT}", "csv" if CONTROL else "ndjson"

    def export(dataset: str) -> list[str]:
        node.store(dataset, "".join(f"{dataset}{i},2024-03-05T08:00:00Z,52.5,13.4,{i}\n" for i in range(30)))
        return subprocess.check_output([GRIDFOLD, "export", "--dataset", dataset, "--format", form, url], text=True).splitlines(True)

    joined = "".join(export("car")[:20] + export("bus"))
    status = subprocess.run([GRIDFOLD, "import", "--dataset", "copy", url, "-"], input=joined, text=True).returncode
    return status == 0, f"the import of an export's first 20 lines and a whole export exited with {status}"


run(trial)
