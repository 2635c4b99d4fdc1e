"""A running member must not exit over a bad sector in `ledger/log`, nor over a full disk, nor over both.

Another program keeps c's disk full, and the present file `ledger/log` gives EIO to every read, through a preloaded library.
A new file of that name is sound.
The control leaves the bad sector out, and --room the full disk.
With --inodes the disk also has no inode left.
Needs root and cc.
"""
import sys
import time

from harness.cluster import Cluster
from harness.histories import count, write
from harness.sectors import allow_bad_sector, spoil
from harness.trial import CONTROL, Verdict, repeat, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abc", "512m", ["reserve-bytes=16m"])
    a, _, c = cluster.nodes
    allow_bad_sector(c)
    c.mount_small_disk("96m,nr_inodes=300")
    cluster.start()
    due = write(a, 5)

    def fill() -> None:
        try:
            with open(c.disk / "filler", "ab", buffering=0) as filler:
                while filler.write(bytes(1 << 20)):
                    pass
        except OSError:
            pass
        try:
            while "--inodes" in sys.argv:
                (c.disk / f"filler{time.monotonic_ns()}").touch()
        except OSError:
            pass

    stop_filling = repeat(fill if "--room" not in sys.argv else lambda: None, 0.01)
    if "--room" not in sys.argv:
        while "takes no part in the ledger" not in c.log.read_text() and due < 20_000:
            due += write(a, 1)
        require("a member with no room for its log", lambda: "takes no part in the ledger" in c.log.read_text(), 0)
    if not CONTROL:
        spoil(c, "ledger/log")
    exits: list[int] = []
    while len(exits) < 4 and until(lambda: not c.alive(), 15):
        exits.append(c.process.returncode)
        print([line for line in c.log.read_text().splitlines() if "ERROR" in line][-1])
        c.start()
    stop_filling()
    for filler in c.disk.glob("filler*"):
        filler.unlink()

    def back() -> bool:
        if not c.alive():
            c.start()
        return c.ready()

    healed = until(back, 60) and count(c) == due
    return bool(exits), f"c's exits were {exits}; once room was made it {'served every reading' if healed else 'did NOT come back'}"


run(trial, isolated=True)
