"""A correction that is made while a restore is still running must stay.

The restore is held with SIGSTOP, in place of one that takes hours, while an hour that it has yet to reach is corrected.
In the control that run is killed after the correction, and a --merge finishes it.
"""
import signal
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, require, run, spawn

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository, log = lone(), new_folder(), new_folder() / "restore.log"
    old = (int(time.time() * 1000) // HOUR - 100) * HOUR
    query = f"/v1/datasets/study/aggregate?from={old}&to={old + HOUR}"

    def rows(value: int) -> str:
        return "".join(f"unit,{old + i},52.5,13.4,{value}\n" for i in range(100))

    node.store("speed", rows(900))
    for hours in range(1, 90):
        node.store("speed", "".join(f"other{i},{old + hours * HOUR + i},52.5,13.4,1\n" for i in range(5000)))
    command(node, "backup", "--to", repository)
    first = spawn([GRIDFOLD, "restore", repository, "--as=study", "--parallel=1", f"--url=http://{node.host}:{PORT}"], log)
    end = time.monotonic() + 60
    while "study" not in node.call("GET", "/v1/datasets").text and time.monotonic() < end:
        time.sleep(0.005)
    time.sleep(0.1)
    first.send_signal(signal.SIGSTOP)
    if node.call("GET", query).status != 503:
        raise NoTrial("the restore was not caught before that hour")

    command(node, "erase", "study", "bad-unit", "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
    command(node, "erase", "study", "bad-unit", "--lift")
    file = new_folder() / "corrected.csv"
    file.write_text("sensor,time,lat,lon,value\n" + rows(50))
    command(node, "import", "--dataset=study", file)
    first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    if status := first.wait(120):
        command(node, "restore", repository, "--as=study", "--merge")
    require("the hour to be answered", lambda: node.call("GET", query).status == 200, 10)
    hour = node.must("GET", query).json()["windows"][0]
    return hour["count"] != 100, (
        f"the first run ended with {status}, and the hour has count {hour['count']} and avg {hour['avg']}, where 100 of 50 are due")


run(trial)
