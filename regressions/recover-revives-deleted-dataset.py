"""`recover` on the sound folders of a cleanly stopped cluster must keep an acknowledged deletion, and exit with 0.

Two datasets are deleted, one is written anew, and all nodes get SIGTERM at once. The control waits a second before the stop.
With --three the cluster has three members.
"""
import signal
import subprocess
import sys
import time

from harness.cluster import PORT, Cluster
from harness.histories import count, start, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, run

ROUNDS = 4


def trial() -> Verdict:
    names = "abc" if "--three" in sys.argv else "a"
    cluster = Cluster(names, "512m", founders=len(names))
    nodes = cluster.start()
    a = nodes[0]
    for turn in range(ROUNDS):
        other, renewed, saved = f"other{turn}", f"renewed{turn}", cluster.folder / f"{turn}.backup"
        write(a, 1, other)
        write(a, 5, renewed)
        time.sleep(1)
        a.must("DELETE", f"/v1/datasets/{other}")
        a.must("DELETE", f"/v1/datasets/{renewed}")
        due = write(a, 1, renewed)
        time.sleep(1 if CONTROL else 0)
        for node in nodes:
            node.process.send_signal(signal.SIGTERM)
        for node in nodes:
            node.process.wait(60)
        recover = [GRIDFOLD, "recover", "--yes", f"--output={saved}"]
        done = subprocess.run([*recover, *(node.dir for node in nodes)], capture_output=True, text=True)
        if done.returncode:
            start(*nodes)
            kept = count(a, renewed)
            fresh = Cluster("n", "512m", founders=1)
            for node in nodes:
                node.stop()
            [new] = fresh.start()
            subprocess.run([GRIDFOLD, "restore", f"--url=http://{new.host}:{PORT}", saved], check=True, capture_output=True)
            return True, (f"in round {turn + 1} recover exited with {done.returncode}; {due} readings are due, the restarted "
                          f"cluster has {kept}, and the restored one {count(new, renewed)}")
        start(*nodes)
    return False, f"recover exited with 0 in {ROUNDS} rounds"


run(trial)
