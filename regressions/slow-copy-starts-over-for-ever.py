"""After a machine is lost for good, a tile that is still written must get its third copy, however slow the pace of copying.

The tile needs COPY_SECONDS at the set pace, and the feed fills half of the buffer in less. In the control the buffer is larger.
With --default-buffer, buffer-bytes is left alone, and the buffer's limit on cuts is the trigger; its control has a feed of few cuts.
With --emptied, there are three nodes, and one comes back on an empty disk.
"""
import shutil
import sys
import time

from harness.cluster import Cluster
from harness.load import Feed, readings
from harness.trial import CONTROL, NoTrial, Verdict, require, run

DEFAULT_BUFFER, EMPTIED = "--default-buffer" in sys.argv, "--emptied" in sys.argv
PACE = 30_000 if DEFAULT_BUFFER else 150_000
ROWS = 600_000


def trial() -> Verdict:
    settings = ["give-up=10s", f"copy-bytes-per-second={PACE}"]
    if not DEFAULT_BUFFER:
        settings += ["checkpoint=3s"] + ([] if CONTROL else ["buffer-bytes=1m"])
    cluster = Cluster("abc" if EMPTIED else "abcd", memory="512m", settings=settings)
    a, *_ = cluster.start()
    for _ in range(ROWS // 10_000):
        a.store("speed", readings(10_000))
    cluster.await_seals()
    require("three healthy copies", lambda: all(len(t["healthy"]) == 3 for t in cluster.status()["tiles"]), 60)
    tile = max(cluster.status()["tiles"], key=lambda t: int(t["rows"]))
    lost = next(node for node in cluster.nodes if node.name == tile["replicas"][-1])
    rest = [node for node in cluster.nodes if node is not lost]
    size = next(n["sealed_bytes"] for n in cluster.status()["nodes"] if n["name"] == lost.name)
    if DEFAULT_BUFFER:
        feed = Feed(rest, rows=40, pause=0.2) if CONTROL else Feed(rest, rows=1, pause=0.01, writers=4)
    else:
        feed = Feed(rest, rows=150, pause=0.1)
    lost.stop()
    if EMPTIED:
        shutil.rmtree(lost.dir)
        lost.start()
    running = cluster.nodes if EMPTIED else rest
    began, patience = time.monotonic(), 30 + (3 if DEFAULT_BUFFER else 3.5) * size / PACE
    print(f"the tiles have {size} bytes, or {size / PACE:.0f} s at the pace", flush=True)
    while (waited := time.monotonic() - began) < patience:
        time.sleep(10)
        status = cluster.status()
        thin = [t for t in status["tiles"] if len(t["healthy"]) < 3]
        copied = sum(node.metric("copied_bytes_total") for node in running)
        copies = sum(node.metric("tile_copies_total") for node in running)
        print(f"{waited:4.0f} s: cut {status['cut']}, buffer {status['buffer_bytes']}, {copied:.0f} bytes in {copies:.0f} copies,",
              [(t["id"], t["rows"], t["healthy"], t["incoming"]) for t in status["tiles"]], dict(feed.statuses()), flush=True)
        if not thin:
            return False, f"every tile had three copies after {waited + 10:.0f} s"
    for node in running:
        print(node, *node.log.read_text().splitlines()[-4:], sep="\n    ")
    if copies < 2:
        raise NoTrial("too few copies have ended to tell")
    return True, (f"after {waited:.0f} s, {copies:.0f} whole copies ({copied / 1e6:.0f} MB) have been thrown away, "
                  f"and {len(thin)} tile has only {thin[0]['healthy']}; {status['warnings']}")


run(trial)
