"""Every query must be answered during a drain. Making a new, empty tile waits in the same queue as copies of whole tiles.

Copies are slowed, so that each takes as long as a full tile's does. One node of four is drained. Then one dataset's
retention is lengthened, one is created, and one gets its first write. The control drains no node.
"""
import functools
import random
import time
from collections import Counter

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, repeat, run


def trial() -> Verdict:
    *staying, leaving = Cluster("abcd", settings=["copy-bytes-per-second=200k", "checkpoint=2s"]).start()
    a, dice = staying[0], random.Random(1)
    for _ in range(8):
        now = int(time.time() * 1000)
        rows = "".join(
            f"s{i % 999},{now - dice.randrange(60_000)},{dice.uniform(48, 54):.7f},{dice.uniform(6, 14):.7f},{dice.uniform(0, 150):.6f}\n"
            for i in range(25_000))
        for i in range(12):
            a.store(f"d{i}", rows)
    a.store("speed", readings(10))
    a.retain("speed", 7)
    time.sleep(8)
    if not CONTROL:
        a.must("POST", f"/v1/nodes/{leaving}/drain")
    time.sleep(4)
    a.must("GET", "/v1/datasets/speed/aggregate")
    a.retain("speed", 30)
    a.must("PUT", "/v1/datasets/empty")
    a.store("fresh", readings(1))

    statuses: list[int] = []

    def ask(dataset: str) -> None:
        statuses.append(random.choice(staying).query(dataset).status)

    for dataset in "speed", "empty", "fresh":
        repeat(functools.partial(ask, dataset), 0.5)
    time.sleep(35)
    return set(statuses) != {200}, f"queries got {dict(Counter(statuses))}"


run(trial)
