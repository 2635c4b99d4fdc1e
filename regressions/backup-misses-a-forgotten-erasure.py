"""A backup must not succeed while its repository has the readings of an erasure that it never saw.

Wrong readings are backed up, erased and lifted. The next backup comes 31 days later, by a step of all clocks. In the control it is a week.
"""
import time

from harness.backups import attempt, command
from harness.clocks import Clock
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, new_folder, require, run

DAY = 86_400


def trial() -> Verdict:
    cluster = Cluster(memory="512m", settings=["checkpoint=2s"])
    clocks = [Clock(node) for node in cluster.nodes]
    for clock in clocks:
        clock.set_behind((7 if CONTROL else 31) * DAY)
    a, _, _ = cluster.start()
    then, repository = (int(time.time()) - 40 * DAY) * 1000, new_folder()
    a.store("speed", f"broken,{then},52.5,13.4,999\nsound,{then},52.5,13.4,50\n")
    command(a, "backup", "--to", repository)
    command(a, "erase", "speed", "bad-unit", "--sensor=broken", f"--to={then + 1000}", "--yes", "--wait")
    command(a, "erase", "speed", "bad-unit", "--lift")
    for clock in clocks:
        clock.set_behind(0)
    require("the erasure's end", lambda: CONTROL or a.call("GET", "/v1/datasets/speed/erasures/bad-unit").status == 404, 30)
    said = attempt(a, "backup", "--to", repository)
    command(a, "backup", "--to", new_folder())
    return ("may hold erased readings of speed" in said) == CONTROL, f"the backup said: {said[-300:]}"


run(trial)
