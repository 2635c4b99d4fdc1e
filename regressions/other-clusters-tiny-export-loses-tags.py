"""A tiny export goes into another cluster, which has not declared its tags. It must be refused, or keep them.

In the control that cluster has declared them.
"""
import subprocess

from harness.backups import lone
from harness.cluster import PORT
from harness.tags import declare, northbound
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, run


def trial() -> Verdict:
    old, new, path = lone(1), lone(2), "/v1/datasets/roads/readings"
    declare(old, "roads")
    old.must("POST", path, "sensor,time,lat,lon,value,heading\ncar,1767600000000,52.5,13.4,47,0\n", kind="text/csv")
    if CONTROL:
        declare(new, "roads")
    done = subprocess.run([GRIDFOLD, "import", "--dataset=roads", f"--url=http://{new.host}:{PORT}", "-"],
                          input=old.must("GET", path).text, capture_output=True, text=True)
    if done.returncode and "--drop-tags" not in done.stderr:
        raise NoTrial(f"import exited with {done.returncode}: {done.stderr}")
    declare(new, "roads")
    return done.returncode == 0 and not northbound(new, "roads"), f"import exited with {done.returncode}"


run(trial)
