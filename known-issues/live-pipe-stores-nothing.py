"""A busy feed goes on through a pipe, as one whole GeoJSON collection for each poll, or as one whole gzip member.

`import` must store each request's worth as it comes, as 0.5.0 does: what follows cannot void a collection or a member that has ended.
The control sends the same readings as a feature on each line, and as plain CSV.
"""
import gzip
import json
import subprocess

from harness.backups import lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, cleanup, run, until

POLLS, CARS, START = 100, 1_000, 1_767_600_000_000


def geojson(poll: int) -> bytes:
    features: list[object] = [
        {"type": "Feature", "properties": {"sensor": f"car-{car}", "time": START + 1000 * poll, "value": 1},
         "geometry": {"type": "Point", "coordinates": [13.4, 52.5]}} for car in range(CARS)]
    collection: object = {"type": "FeatureCollection", "features": features}
    lines = features if CONTROL else [collection]
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def csv(poll: int) -> bytes:
    text = "sensor,time,lat,lon,value\n" + "".join(f"car-{car},{START + 1000 * poll},52.5,13.4,1\n" for car in range(CARS))
    return text.encode() if CONTROL else gzip.compress(text.encode())


def trial() -> Verdict:
    node, stored = lone(), {}
    for feed in (geojson, csv):
        name = feed.__name__
        node.must("PUT", f"/v1/datasets/{name}")
        importer = subprocess.Popen([GRIDFOLD, "import", f"--dataset={name}", f"--url=http://{node.host}:{PORT}", "-"],
                                    stdin=subprocess.PIPE)
        cleanup.callback(importer.kill)
        assert importer.stdin
        for poll in range(POLLS):
            importer.stdin.write(feed(poll))
        importer.stdin.flush()

        def count() -> int:
            return int(node.must("GET", f"/v1/datasets/{name}/aggregate").json()["windows"][0]["count"])

        until(lambda: count() >= POLLS * CARS // 2, 20)
        if importer.poll() is not None:
            raise NoTrial(f"import exited with {importer.returncode}")
        importer.terminate()
        importer.wait(60)
        stored[name] = count()
    return min(stored.values()) < POLLS * CARS // 2, f"of {POLLS * CARS} readings in a pipe still open at SIGTERM, import stored {stored}"


run(trial)
