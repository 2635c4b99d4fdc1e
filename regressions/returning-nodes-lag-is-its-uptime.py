"""The merge lag of a returning node must say how far it is behind, so the warning that rests on it comes at once.

Node c misses 45 s of a feed, and returns on a slow link. Its merge lag begins at 0, and rises while it gains.
The control's link is fast.
"""
import time

from harness.cluster import Cluster
from harness.load import Feed
from harness.trial import CONTROL, Verdict, run, shell, spawn


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    a, b, c = cluster.nodes
    holder = spawn(["unshare", "--net", "sleep", "900"], cluster.folder / "holder.log")
    time.sleep(1)
    inside = f"nsenter -t {holder.pid} -n"
    shell(f"ip link add v0 type veth peer name v1 netns {holder.pid} && ip address add 10.9.0.1/24 dev v0"
          f" && ip address add 10.9.0.2/24 dev v0 && ip link set v0 up && {inside} ip address add 10.9.0.3/24 dev v1"
          f" && {inside} ip link set v1 up && {inside} ip link set lo up")
    a.host, b.host, c.host, c.prefix = "10.9.0.1", "10.9.0.2", "10.9.0.3", inside.split()
    cluster.options += ["--insecure"]
    cluster.start()
    feed = Feed([a, b], 1000, 0.1, 3)
    time.sleep(3)
    c.stop()
    time.sleep(45)
    feed.stop()
    if not CONTROL:
        shell("tc qdisc add dev v0 root tbf rate 6mbit burst 32k latency 50ms")
    c.start()
    seen: list[tuple[int, int, bool]] = []
    end = time.monotonic() + 75
    while not c.ready() and time.monotonic() < end:
        status = cluster.status()
        nodes = {node["name"]: node for node in status["nodes"]}
        if nodes["c"]["health"] == "catching_up":
            seen.append((100 * nodes["c"]["tile_rows"] // nodes["a"]["tile_rows"], nodes["c"]["merge_lag_ms"] // 1000,
                         any("still catching up" in warning for warning in status["warnings"])))
        time.sleep(1)
    silent = sum(share < 30 and not warned for share, _, warned in seen)
    return silent > 5, f"{silent} s with under 30% of the rows and no warning; (% of rows, lag in s, warned): {seen[::4] + seen[-1:]}"


run(trial, isolated=True)
