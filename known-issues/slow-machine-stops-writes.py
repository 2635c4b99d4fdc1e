"""The others must refuse no write because of one slow machine. Credit needs a majority of a tile's nodes, not machines.

Nodes c and d share a machine. Dear queries add a reader to the written tile, which then has two of its four replicas
there. Then that machine's fsyncs hang. The reader may be dropped by chance. The control has no node d.
"""
import random
import time

from harness.cluster import Cluster
from harness.load import Feed
from harness.trial import CONTROL, Verdict, repeat, require, run, spawn, until


def trial() -> Verdict:
    cluster = Cluster("abc" if CONTROL else "abcd", "512m", machines="abcc", warm_up=True)
    a, b, *slow = cluster.start()
    # A new leader knows no query rates yet, and would drop the reader. So the slow machine must not lead.
    if cluster.in_ledger("leader") == slow[:1]:
        slow[0].pause()
        require("another leader", lambda: cluster.in_ledger("leader") in ([a], [b]), 15)
        slow[0].resume()
        require("a healthy cluster", cluster.healthy, 30)
    feed = Feed([a, b], rows=1000, pause=0.5, writers=10)
    time.sleep(15)

    def ask() -> None:
        question = f"from=now-5m&step=1s&window=2s&min_value={random.random() * 100:f}&circle=13.5,52.5,{random.randrange(20_000, 40_000)}"
        if random.choice([a, b]).call("GET", f"/v1/datasets/speed/aggregate?{question}").status != 200:
            time.sleep(0.2)

    repeat(ask, 0, threads=7)
    require("a reader", lambda: CONTROL or any(len(tile["replicas"]) == 4 for tile in cluster.status()["tiles"]), 120)
    time.sleep(10)
    for node in slow:
        spawn(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=300s",
               "-p", node.process.pid], cluster.folder / "strace.log")
    began = time.monotonic()
    stopped = until(lambda: time.monotonic() > began + 20 and not feed.statuses(time.monotonic() - 15)[200], 90)
    statuses = feed.statuses(began)
    return stopped or statuses[429] + statuses[503] > 0.05 * statuses[200], f"writes to the other machines got {dict(statuses)}"


run(trial)
