"""An upgraded node must take back a sound file of its own buffer that was missing at one start.

0.5.0 wrote the file. In the control 0.5.1 did.
"""
import shutil

from harness import releases
from harness.cluster import Cluster
from harness.histories import count, start, write
from harness.trial import CONTROL, GRIDFOLD, Verdict, run, until


def trial() -> Verdict:
    cluster = Cluster("a", "512m", founders=1)
    (a,) = cluster.nodes
    a.launcher = GRIDFOLD if CONTROL else releases.launcher("0.5.0")
    cluster.start()
    due = write(a, 5)
    a.stop()
    file = max(a.dir.glob("intake/*.log"))
    a.launcher = GRIDFOLD
    start(a)
    due += write(a, 2)
    a.stop()

    def outcome() -> str:
        a.start()
        until(lambda: not a.alive() or count(a) is not None, 40)
        if not a.alive():
            return f"exits with {a.process.returncode}: {a.log.read_text().splitlines()[-1]}"
        return f"counts {count(a)}"

    shutil.move(file, a.disk / "away")
    print("without the file it", outcome())
    a.stop()
    shutil.move(a.disk / "away", file)
    seen = outcome()
    return count(a) != due, f"{due} readings are due; with the whole folder the node {seen}"


run(trial)
