"""The manual's line for importing gzipped files must store no wrong reading from a damaged one, as a pipe from `zcat` did.

One digit in the gzip data is changed. The control changes none.
"""
import gzip
import subprocess

from harness.backups import lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, HOME, Verdict, new_folder, run


def trial() -> Verdict:
    node, folder = lone(), new_folder()
    text = "".join(f'{{"sensor": "car{i}", "time": 1767600000000, "lat": 52.5, "lon": 13.4, "value": 17}}\n' for i in range(100))
    (folder / "old").mkdir()
    packed = gzip.compress(text.encode(), 0)
    (folder / "old/day.ndjson.gz").write_bytes(packed if CONTROL else packed.replace(b'"value": 17', b'"value": 97', 1))
    node.must("PUT", "/v1/datasets/speed")
    (line,) = (line for line in (HOME / "docs/loading.md").read_text().splitlines() if "old/*.ndjson.gz" in line)
    done = subprocess.run(line.replace("bin/gridfold import", f"{GRIDFOLD} import --url=http://{node.host}:{PORT}"),
                          shell=True, cwd=folder, capture_output=True, text=True)
    highest = node.must("GET", "/v1/datasets/speed/aggregate").json()["windows"][0]["max"]
    return (done.returncode, highest) not in ((0, 17), (1, None)), f"exit {done.returncode}, and the highest value is {highest}"


run(trial)
