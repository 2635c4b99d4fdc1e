"""A few viewers of a heat map over many tiles must not end the node. Any answer or refusal passes.

The gateway keeps every tile's cells until the last is in. Here each day gets a tile through a longer retention, where
a real feed gets them by volume. It is a race with the query's deadline. The control asks for the last three days.
"""
import random
import time
from collections import Counter

from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, repeat, run, until

DAYS, DAY_MILLIS = 80, 86_400_000
LEVEL, X, Y = 10, 9837, 10870


def trial() -> Verdict:
    cluster = Cluster("a", "512m")
    [node] = cluster.start()
    dice, now = random.Random(1), int(time.time() * 1000)
    width, height = (3 << LEVEL) / 1e7, (2 << LEVEL) / 1e7
    rows = [f"c,@,{(64 * Y + row + 0.5) * height - 90:.7f},{(64 * X + col + 0.5) * width - 180:.7f},{dice.random() * 1000:.6f}\n"
            for row in range(4 * 64) for col in range(8 * 64)]
    bodies = ["".join(rows[at:at + 32_768]) for at in range(0, len(rows), 32_768)]
    node.must("PUT", "/v1/datasets/speed")
    for day in range(1, DAYS + 1):
        node.retain("speed", day)
        for body in bodies:
            node.store("speed", body.replace("@", str(now - day * DAY_MILLIS + 3_600_000)))
    cluster.await_seals()

    pieces = ",".join(f"{X + x}_{Y + y}" for x in range(8) for y in range(4))
    path = f"/v1/datasets/speed/pieces?format=packed&level={LEVEL}&pieces={pieces}&from={now - (3 if CONTROL else DAYS) * DAY_MILLIS}"
    statuses: list[int] = []
    repeat(lambda: statuses.append(node.call("GET", path, timeout=20).status), 1, threads=4)
    ended = until(lambda: not node.alive(), 40)
    return ended, f"the node {'exited' if ended else 'went on'}, after replies of {dict(Counter(statuses))}"


run(trial)
