"""Three nodes must serve again after a power loss, though another program has long kept one disk full.

The control leaves the disk alone. With --restart only the processes end, and with --one only a reboots. Needs root.
"""
import os
import sys
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, Verdict, repeat, run, until


def trial() -> Verdict:
    cluster = Cluster("abc", "512m")
    a, b, c = cluster.nodes
    c.mount_small_disk("700m")
    cluster.start()
    due = write(a, 5)

    def fill() -> None:
        try:
            with open(c.disk / "filler", "ab", buffering=0) as filler:
                while not CONTROL and filler.write(bytes(1 << 20)):
                    pass
        except OSError:
            pass

    stop_filling = repeat(fill, 0.01)
    end = time.monotonic() + 45
    while time.monotonic() < end:
        due += write(a, 1)
        time.sleep(0.1)
    print({n["name"]: (n["health"], n["ledger"]) for n in cluster.status()["nodes"]}, os.listdir(c.dir / "ledger"))
    print(cluster.status()["warnings"], b.call("GET", "/v1/nodes/a/may-stop").text)
    victims = [a] if "--one" in sys.argv else cluster.nodes
    for node in victims:
        node.stop()
    for node in victims:
        if "--restart" not in sys.argv:
            node.erase_voucher(copy_too=False)
        node.start()

    def takes_a_write() -> bool:
        return b.write("y", "s,2024-03-05T08:00:00Z,52.5,13.4,1\n").status == 200

    written = until(takes_a_write, 60)
    served = count(b)
    stop_filling()
    (c.disk / "filler").unlink()
    return not written or served != due, (
        f"within 60 s b takes a write: {written}, and counts {served} of {due};"
        f" once c has room: {until(takes_a_write, 60)}, and {until(lambda: count(b), 60)}")


run(trial, isolated=True)
