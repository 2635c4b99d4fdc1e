"""A client of InfluxDB writes to the bucket speed,soc, but calls its charge battery. The status must name soc, and not speed.

In the control the field has the dataset's name, and the status must name neither.
"""
import time

from harness.backups import lone
from harness.trial import CONTROL, Verdict, run

FIELD = "soc" if CONTROL else "battery"


def trial() -> Verdict:
    node = lone()
    for name in ("speed", "soc"):
        node.must("PUT", f"/v1/datasets/{name}")
    lines = "".join(f"cars,sensor=car-{n} lat=52.5,lon=13.4,speed=47,{FIELD}=80 1767600000\n" for n in range(500))
    deadline = time.monotonic() + (5 if CONTROL else 30)
    named: list[str] = []
    while not named and time.monotonic() < deadline:
        node.call("POST", "/api/v2/write?bucket=speed,soc&precision=s", lines, kind="text/plain")
        time.sleep(1)
        named = [warning for warning in node.cluster.status()["warnings"] if "have no value" in warning]
    return [" soc " in warning for warning in named] != ([] if CONTROL else [True]), f"the status warned: {named}"


run(trial)
