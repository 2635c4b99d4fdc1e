"""An export that is tiny, or was sorted anew, goes into a dataset without its tags. It must be refused, or keep them.

In the control that dataset has declared them.
"""
import subprocess

from harness.backups import lone
from harness.cluster import PORT
from harness.tags import declare, northbound
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run


def trial() -> Verdict:
    node, lost = lone(), {}
    for name, count in (("tiny", 5), ("sorted", 100)):
        declare(node, name)
        rows = "".join(f"car-{i * 37 % 100},{1767600000000 + i},52.5,13.4,47,0\n" for i in range(count))
        node.must("POST", f"/v1/datasets/{name}/readings", "sensor,time,lat,lon,value,heading\n" + rows, kind="text/csv")
        header, *lines = node.must("GET", f"/v1/datasets/{name}/readings").text.splitlines(keepends=True)
        file, copy = new_folder() / "export.csv", f"{name}-copy"
        file.write_text(header + "".join(sorted(lines) if name == "sorted" else lines))
        if CONTROL:
            declare(node, copy)
        done = subprocess.run([GRIDFOLD, "import", f"--dataset={copy}", f"--url=http://{node.host}:{PORT}", file],
                              stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if done.returncode and "--drop-tags" not in done.stderr:
            raise NoTrial(f"import exited with {done.returncode}: {done.stderr}")
        declare(node, copy)
        lost[name] = 0 if done.returncode else count - northbound(node, copy)
    return any(lost.values()), f"readings that were imported with status 0 and no heading: {lost}"


run(trial)
