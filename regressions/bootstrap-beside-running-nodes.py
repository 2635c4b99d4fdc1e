"""An emptied founder with no seeds must found no second cluster while its other nodes run, however soon after its start it is asked.

The control asks only after three seconds.
"""
import shutil
import time

from harness.histories import grown, write
from harness.trial import CONTROL, Verdict, require, run


def trial() -> Verdict:
    a, _, _ = grown().start()
    write(a, 1)
    a.stop()
    shutil.rmtree(a.dir)
    a.seeds = []
    a.start()
    if CONTROL:
        require("the founder's port", lambda: a.call("GET", "/healthz").status == 200, 60)
        time.sleep(3)
    end = time.monotonic() + 60
    while (reply := a.call("POST", "/v1/bootstrap?replace=any")).status in (0, 503) and a.alive() and time.monotonic() < end:
        time.sleep(0.02)
    founded = "founds a new cluster" in a.log.read_text().rpartition("Node a starts")[2]
    require("a refusal", lambda: founded or "already knows of a cluster" in reply.text, 0)
    return founded, f"bootstrap got {reply.status} {reply.text[:120].strip()}"


run(trial)
