"""With trust-disks, two of three must come back from a power cut by themselves, whenever it came.

Under writes, all three are killed just as b has compacted its ledger/log. They lose their vouchers, as in a reboot, and a stays
away. No file is touched. In the control the cut comes a second later. With --start it comes as b rewrites its log at a start.
"""
import sys
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, NoTrial, Verdict, repeat, require, run, until


def trial() -> Verdict:
    cluster = Cluster(memory="512m", settings=[] if "--start" in sys.argv else ["snapshot-every=100"])
    cluster.options += ["--trust-disks"]
    a, b, c = cluster.start()
    due = write(a, 5)
    require("a healthy cluster", cluster.healthy, 60)

    log = b.dir / "ledger/log"
    if "--start" in sys.argv:
        b.stop()
        b.start()
    else:
        repeat(lambda: a.write("y", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n"), 0.05)
    first, end = log.stat().st_ino, time.monotonic() + 90
    while log.stat().st_ino == first:
        if time.monotonic() > end:
            raise NoTrial("the log was not replaced")
    if CONTROL:
        time.sleep(1)
    for node in (b, a, c):
        node.process.kill()
    for node in cluster.nodes:
        node.process.wait()
        node.erase_voucher(copy_too=False)
    reach = log.with_name("reach")
    if reach.exists():
        print("ledger/log has", log.stat().st_size, "bytes, and ledger/reach says", int.from_bytes(reach.read_bytes()[-8:], "big"))

    b.start()
    c.start()
    found = until(lambda: count(c), 70)
    if found is None:
        return True, f"nothing is served after 70 s, and b says {b.call('GET', '/readyz').text}"
    return found != due, f"the two count {found} of {due}"


run(trial)
