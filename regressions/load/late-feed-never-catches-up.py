"""A feed that a node holds beside its queries must catch up after an outage of six minutes.

A node of 1g has one core. Dashboards ask at a fixed rate, whose searches fill about two thirds of it, and all are answered.
A feed of 30,000 readings a second is sent from a queue, in order of time, four writes at once. The queue begins six minutes behind,
and must be shorter after 45 s. In the control it begins four minutes behind. With --no-queries it has the node to itself.
It needs two cores, and takes two minutes.
"""
import http.client
import itertools
import math
import os
import random
import sys
import threading
import time
from collections import Counter

from harness.cluster import PORT, Cluster
from harness.load import readings
from harness.trial import CONTROL, NoTrial, Verdict, over, repeat, run

RATE, ROWS, SECONDS, BUSY, DASHBOARDS = 30_000, 10_000, 45, 0.68, 8
BEHIND = 240 if CONTROL else 360


def district() -> str:
    lon, lat = 13.45 + random.random() / 10, 52.45 + random.random() / 10
    return ",".join(f"{lon + 0.3 * math.cos(i * math.pi / 6):.5f},{lat + 0.3 * math.sin(i * math.pi / 6):.5f}" for i in range(12))


def trial() -> Verdict:
    cores = sorted(os.sched_getaffinity(0))
    cluster = Cluster("a", "1g", founders=1)
    [node] = cluster.nodes
    node.prefix = ["taskset", "-c", str(cores[0])]
    os.sched_setaffinity(0, cores[1:])
    cluster.start()
    for _ in range(20):
        node.store("asked", readings(50_000))
    own, replies, rate = threading.local(), [], [50.0]
    districts = [district() for _ in range(1000)]

    def ask() -> None:
        if not hasattr(own, "due"):
            own.connection, own.due = http.client.HTTPConnection(node.host, PORT, timeout=30), time.monotonic() + random.random() / 10
        own.due = max(own.due + DASHBOARDS / rate[0], time.monotonic() - 0.1)
        time.sleep(max(0, own.due - time.monotonic()))
        began = time.monotonic()
        try:
            own.connection.request("GET", f"/v1/datasets/asked/aggregate?polygon={random.choice(districts)}"
                                          f"&max_value={random.randrange(50, 150)}")
            reply = own.connection.getresponse()
            reply.read()
            replies.append((reply.status, time.monotonic() - began))
        except (OSError, http.client.HTTPException):
            replies.append((0, time.monotonic() - began))
            own.connection.close()

    def busy(seconds: float) -> float:
        before, began = node.metric("token_search_seconds_total"), time.monotonic()
        time.sleep(seconds)
        return (node.metric("token_search_seconds_total") - before) / (time.monotonic() - began)

    if "--no-queries" not in sys.argv:
        repeat(ask, 0, DASHBOARDS)
        for step in range(14):
            rate[0] *= min(2, max(0.5, BUSY / busy(2))) ** (1 if step < 10 else 0.5)

    cars = "".join(f"car{i},@,{52 + random.random():.6f},{13 + random.random():.6f},{i % 131}\n" for i in range(ROWS))
    began, numbers, stored, statuses = time.time(), itertools.count(), [], Counter[int]()

    def send() -> None:
        due = began - BEHIND + next(numbers) * ROWS / RATE
        over.wait(due - time.time())
        rows = cars.replace("@", str(int(due * 1000)))
        while not over.is_set():
            status = node.write("speed", rows).status
            statuses[status] += 1
            if status == 200:
                return stored.append(due)
            over.wait(1)

    replies.clear()
    repeat(send, 0, 4)
    share = busy(SECONDS)
    took = time.time() - began
    behind = BEHIND + took - len(stored) * ROWS / RATE
    answers, times = Counter(status for status, _ in replies), sorted(seconds for _, seconds in replies) or [0]
    if share > 0.85:
        raise NoTrial(f"the searches filled {share:.0%} of the core")
    return behind >= BEHIND, (
        f"in {took:.0f} s the feed went from {BEHIND} s behind to {behind:.0f}, "
        f"at {len(stored) * ROWS / took:,.0f} rows a second for {RATE:,}, with {dict(statuses)}; "
        f"searches filled {share:.0%} of the core, got {dict(answers)}, and had a p99 of {times[len(times) * 99 // 100] * 1000:.0f} ms")


run(trial)
