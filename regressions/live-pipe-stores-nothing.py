"""A busy feed goes on through a pipe, as a GeoJSON feature on each line, or as CSV that repeats its header for each poll.

`import` must store all its rows as they come. The control closes the pipe.
"""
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
    return "".join(json.dumps(line) + "\n" for line in features).encode()


def csv(poll: int) -> bytes:
    text = "sensor,time,lat,lon,value\n" + "".join(f"car-{car},{START + 1000 * poll},52.5,13.4,1\n" for car in range(CARS))
    return text.encode()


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
        importer.stdin.close() if CONTROL else importer.stdin.flush()

        def count() -> int:
            return int(node.must("GET", f"/v1/datasets/{name}/aggregate").json()["windows"][0]["count"])

        until(lambda: count() == POLLS * CARS, 20)
        stored[name] = count()
        if importer.poll():
            raise NoTrial(f"import exited with {importer.returncode}")
        importer.terminate()
        importer.wait(60)
    return min(stored.values()) < POLLS * CARS, f"of {POLLS * CARS} readings in a pipe that is still open, import stored {stored}"


run(trial)
