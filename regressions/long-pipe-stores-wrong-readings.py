"""A GeoJSON collection names a foreign `crs` after its features, and comes through a pipe. It has rows for several requests.

`import` must store none of them. In the control it gets the file's name.
"""
import json
import subprocess

from harness.backups import lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run

ROWS = 100_000


def trial() -> Verdict:
    node, file = lone(), new_folder() / "tokyo.geojson"
    features = [{"type": "Feature", "properties": {"sensor": f"{i:064}", "time": "2026-01-05T08:00:00Z", "value": 1},
                 "geometry": {"type": "Point", "coordinates": [139.77, 35.678]}} for i in range(ROWS)]
    file.write_text(json.dumps({"type": "FeatureCollection", "features": features, "crs": {"properties": {"name": "EPSG:4301"}}}))
    node.must("PUT", "/v1/datasets/speed")
    done = subprocess.run([GRIDFOLD, "import", "--dataset=speed", "--parallel=1", f"--url=http://{node.host}:{PORT}",
                           str(file) if CONTROL else "-"],
                          input=file.read_text(), capture_output=True, text=True)
    if ("is not WGS 84" if CONTROL else "through a pipe") not in done.stderr:
        raise NoTrial(f"import exited with {done.returncode}: {done.stderr}")
    stored = node.must("GET", "/v1/datasets/speed/aggregate").json()["windows"][0]["count"]
    return stored > 0, f"import has stored {stored} of {ROWS} readings, and said: {done.stderr.splitlines()[-1]}"


run(trial)
