"""A value such as 61,254 is good if a position shows its mark within 1,000 rows, however slowly a pipe brings them.

In the control the pipe does not pause.
"""
import subprocess
import time

from harness.backups import lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, Verdict, cleanup, require, run


def trial() -> Verdict:
    node = lone()

    def count() -> int:
        reply = node.query("noise")
        return int(reply.json()["windows"][0]["count"]) if reply.status == 200 else 0

    command = subprocess.Popen([GRIDFOLD, "import", f"--url=http://{node.host}:{PORT}", "--dataset=noise", "-"],
                               text=True, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    cleanup.callback(command.wait)
    cleanup.callback(command.kill)
    print("sensor;time;lat;lon;value\nmast;1790000000000;52;13;61", file=command.stdin, flush=True)
    require("the first reading", count, 60)
    print("mast;1790000005000;52;13;61,254", file=command.stdin, flush=True)
    time.sleep(0 if CONTROL else 5)
    said = command.communicate("car;1790000010000;52,52;13,4;70,125\n", 60)[1]
    return count() < 3, f"{count()} of 3 rows are stored, and the status is {command.returncode}. It said: {said}"


run(trial)
