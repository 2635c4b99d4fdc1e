"""After a machine is lost for good and another is added, a much-read tile must be on three machines again, however slow its copy.

Nodes a and d share a machine, and queries get the tile a fourth replica. Then c's machine is lost, and e joins on a new one.
The copy to e needs longer than five times give-up. In the control nobody queries, so the tile has no fourth replica.
With --drain nothing fails: c is drained instead.
"""
import sys
import time
from typing import Any

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, repeat, require, run

GIVE_UP, PACE, ROWS = 5, 35_000, 100_000


def trial() -> Verdict:
    settings = [f"give-up={GIVE_UP}s", f"copy-bytes-per-second={PACE}", "checkpoint=3s", "reboot=5s"]
    cluster = Cluster("abcde", machines="12314", memory="512m", settings=settings)
    del cluster.options[:2]
    for node in cluster.nodes:  # A reader goes only to a node that is cooler than the replicas, as a larger one is.
        node.options = ["--memory", "1g" if node.name in "ad" else "512m"]
    e = cluster.nodes.pop()
    a, b, c, d = cluster.start()
    a.store("speed", readings(ROWS))
    require("sealed rows", lambda: max(int(node["sealed_rows"]) for node in cluster.status()["nodes"]) == ROWS, 60)
    size = max(node["sealed_bytes"] for node in cluster.status()["nodes"])
    seconds = size / PACE
    print(f"the data has {size} bytes, or {seconds:.0f} s at the pace", flush=True)

    # This only lets a few queries pass for many. Set from the start, it would have divided the tile.
    cluster.options.append("--set=tile-rows-per-second=400")
    for node in cluster.nodes:
        node.stop()
    cluster.start()

    def tile() -> Any:
        return max(cluster.status()["tiles"], key=lambda one: int(one["rows"]))

    if not CONTROL:
        grids = iter(range(10**9))
        grid = "/v1/datasets/speed/grid?bbox=13,52,14,53&cols=50&rows=50"
        repeat(lambda: b.call("GET", f"{grid}&min_value={next(grids) % 997 / 100}"), 0.01, 2)
        require("a fourth replica", lambda: len(tile()["healthy"]) == 4, 60 + 2 * seconds)
    print("before:", tile(), flush=True)
    e.start()
    require("the new node", e.ready, 60)
    cluster.nodes.append(e)
    if "--drain" in sys.argv:
        a.must("POST", "/v1/nodes/c/drain")
    else:
        c.stop()
    machine = {node.name: node.machine for node in cluster.nodes}
    began = time.monotonic()
    while (waited := time.monotonic() - began) < 30 + 4 * seconds:
        time.sleep(5)
        now, copied = tile(), e.metric("copied_bytes_total")
        print(f"{waited:4.0f} s: e has fetched {copied:.0f} bytes;", now["replicas"], now["healthy"], now["incoming"], flush=True)
        if len({machine[name] for name in now["healthy"] if name != "c"}) >= 3:
            return False, f"the tile was on three machines after {waited + 5:.0f} s"
    print(*e.log.read_text().splitlines()[-6:], sep="\n")
    return True, (f"after {waited:.0f} s e has fetched {copied / size:.1f} times the tile's size, and has no copy. "
                  f"The healthy replicas are {now['healthy']}, of which a and d share a machine. Warnings: {cluster.status()['warnings']}")


run(trial)
