"""A pipe's rows must be sent each second, also if they are in an open array and lack one of their dataset's tags.

The control's dataset has no tag.
"""
import json
import subprocess
import time

from harness.backups import lone
from harness.cluster import PORT
from harness.tags import declare
from harness.trial import CONTROL, GRIDFOLD, Verdict, cleanup, run, until

ROWS = 20


def trial() -> Verdict:
    node = lone()
    if not CONTROL:
        declare(node, "speed")

    def count() -> int:
        reply = node.query("speed")
        return int(reply.json()["windows"][0]["count"]) if reply.status == 200 else 0

    command = subprocess.Popen([GRIDFOLD, "import", f"--url=http://{node.host}:{PORT}", "--dataset=speed", "--rows=cars", "-"],
                               text=True, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    cleanup.callback(command.wait)
    cleanup.callback(command.kill)
    print('{"cars": [', file=command.stdin, flush=True)
    for n in range(ROWS):
        row = {"sensor": "car", "time": 1_790_000_000_000 + 1000 * n, "lat": 52.5, "lon": 13.4, "value": 50}
        print(json.dumps(row) + ",", file=command.stdin, flush=True)
        time.sleep(0.3)
    until(lambda: count() == ROWS, 20)
    live = count()
    command.terminate()
    command.wait(30)
    said = command.communicate()[1].splitlines()[-1]
    return live < ROWS, f"{live} of {ROWS} rows were stored while the pipe was open, and {count()} after SIGTERM. It said: {said}"


run(trial)
