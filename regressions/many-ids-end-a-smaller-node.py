"""Nodes of 512m run out of heap, at every start, when they rewrite a slab that they have copied from a larger node.

A node of 8g takes three million readings with distinct ids of 36 bytes. Two nodes of 512m then join it, and copy the
tile. One sensor is erased. With --control the feed has 10,000 ids. The two settings only stand in for a live feed of
30,000 readings a second, which would stay in one tile. It needs 5 GB of memory.
"""
import json
import signal
import time

from harness.cluster import Cluster, Node, admin_cut
from harness.trial import CONTROL, Verdict, require, run, until

ROWS = 3_000_000
BATCH = 100_000
START = (int(time.time()) // 3600 - 5) * 3_600_000


def sensor(row: int) -> str:
    return f"1b4e28ba-2fa1-11d2-883f-{row % 10_000 if CONTROL else row:012}"


def batch(first: int) -> str:
    return "".join(f"{sensor(row)},{START + row // 30},52.{row * 7919 % 300_000:06},13.{row * 104_729 % 500_009:06},"
                   f"{row % 131}\n" for row in range(first, first + BATCH))


def trial() -> Verdict:
    cluster = Cluster("abc", settings=["tile-rows-per-second=10000000", "checkpoint=5s"], founders=1)
    del cluster.options[:2]
    large, *small = cluster.nodes
    for node in cluster.nodes:
        node.options = ["--memory", "8g" if node is large else "512m"]
    large.start()
    require("the founding", lambda: large.call("POST", "/v1/bootstrap").status == 200 or large.ready(), 60)
    for first in range(0, ROWS, BATCH):
        large.store("trips", batch(first))

    def saved(count: int) -> bool:
        return [node["sealed_rows"] for node in large.must("GET", "/v1/status").json()["nodes"]] == [ROWS] * count
    require("a checkpoint", lambda: saved(1), 60)
    large.stop(signal.SIGTERM)
    large.seeds = small
    for node in cluster.nodes:
        node.start()
    require("three copies", lambda: saved(3) and all(node.ready() for node in cluster.nodes), 90)

    rule = json.dumps({"sensors": [sensor(7)], "to": START + 3_600_000})
    reply = large.call("PUT", "/v1/datasets/trips/erasures/one", rule, headers=admin_cut(large.must("GET", "/v1/datasets")))
    require(f"the erasure, but got {reply.text}", lambda: reply.status == 202, 0)

    exits: list[Node] = []
    while len(exits) < 4 and until(lambda: not all(node.alive() for node in small), 40):
        for node in small:
            if not node.alive():
                exits.append(node)
                node.start()
    if exits:
        errors = sum(node.log.read_text().count("OutOfMemoryError") for node in small)
        return True, f"the small nodes {exits} exited in turn, and their logs have {errors} OutOfMemoryErrors"
    require("the erasure's end", lambda: '"done"' in large.must("GET", "/v1/datasets/trips/erasures/one").text, 300)
    counts = {node.must("GET", "/v1/datasets/trips/aggregate").json()["windows"][0]["count"] for node in cluster.nodes}
    return counts != {ROWS - (ROWS // 10_000 if CONTROL else 1)}, f"all nodes stayed up, and count {counts} readings"


run(trial)
