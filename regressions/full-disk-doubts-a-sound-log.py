"""With trust-disks, two of three must come back from a power cut by themselves, also if one's disk had been full.

Another program fills b's disk under writes. All three are killed and lose their vouchers, as in a reboot. The other program's
file is deleted, and a stays away. No file of a node is touched. The disk fills when ledger/reach, if it grows, is about to need
another block. In the control the disk is not filled.
"""
import contextlib
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, Verdict, repeat, require, run, until


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    cluster.options += ["--trust-disks"]
    a, b, c = cluster.nodes
    b.mount_small_disk("400m")
    cluster.start()
    due = write(a, 5)
    require("a healthy cluster", cluster.healthy, 60)

    def fill() -> None:
        with contextlib.suppress(OSError), (b.disk / "other").open("ab", buffering=0) as file:
            while not CONTROL:
                file.write(bytes(1 << 20))

    def step() -> None:
        a.write("y", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")

    reach, end = b.dir / "ledger/reach", time.monotonic() + 60
    while reach.exists() and reach.stat().st_size % 4096 < 4000 and time.monotonic() < end:
        step()
    fill()
    stops = [repeat(fill, 0.01), repeat(step, 0.02)]
    time.sleep(10)
    for node in cluster.nodes:
        node.process.kill()
    for node in cluster.nodes:
        node.process.wait()
        node.erase_voucher(copy_too=False)
    for stop in stops:
        stop()
    (b.disk / "other").unlink()
    print({file.name: file.stat().st_size for file in (b.dir / "ledger").iterdir()})

    b.start()
    c.start()
    found = until(lambda: count(c), 70)
    if found is None:
        return True, f"nothing is served after 70 s, and b says {b.call('GET', '/readyz').text}"
    return found != due, f"the two count {found} of {due}"


run(trial, isolated=True)
