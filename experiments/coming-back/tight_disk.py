"""A node is away under a feed, on a disk that holds its tiles only once. It is 3.5 x on 24 GB, with every size 120 times smaller.

    PYTHONPATH=known-issues python3 experiments/coming-back/tight_disk.py LAUNCHER AWAY_SECONDS

It needs root, for a tmpfs. Clients use the node as soon as it listens.
"""
import shutil
import sys
import time

from harness.cluster import PORT, Cluster
from harness.trial import GRIDFOLD, Verdict, require, run, shell, spawn, until

LAUNCHER, AWAY_SECONDS = sys.argv[1], int(sys.argv[2])
RESERVE_BYTES = 16 << 20
PATIENCE_SECONDS = 150


def trial() -> Verdict:
    cluster = Cluster(memory="1g", settings=[
        "buffer-bytes=34m", f"reserve-bytes={RESERVE_BYTES}", "log-file-bytes=512k", "copy-bytes-per-second=3400k",
        "tile-rows-per-second=1000", "bin-rows=1024"])
    *_, node = cluster.nodes
    node.mount_small_disk("1g")
    for one in cluster.nodes:
        one.launcher = LAUNCHER
    cluster.start()
    log = cluster.folder / "bench.log"
    urls = ",".join(f"http://{one.host}:{PORT}" for one in cluster.nodes)
    bench = spawn([GRIDFOLD, "bench", "--url", urls, "--scale", 0.03, "--preload", "18m", "--retention", "1230s", "--check", 10,
                   "--warm-up", "40s", "--phases", f"{AWAY_SECONDS + 20}s,{PATIENCE_SECONDS - 20}s"], log)
    require("the warm-up", lambda: "warm-up:" in log.read_text(), 400)

    node.stop()
    for spare in (node.dir / "intake").glob("spare-*"):
        spare.unlink()
    files = {part: sum(file.stat().st_size for file in (node.dir / part).rglob("*") if file.is_file()) for part in ("tiles", "intake")}
    room = files["tiles"] * 47 // 193 - files["intake"]
    print(files, room, "bytes of room;", *[line[:90] for line in log.read_text().splitlines() if "preload" in line], sep="\n", flush=True)
    shell(f"mount -o remount,size={shutil.disk_usage(node.disk).used + RESERVE_BYTES + room} {node.disk}")
    time.sleep(AWAY_SECONDS)
    node.start()
    began = time.monotonic()
    ready = until(node.ready, PATIENCE_SECONDS)
    seen = (f"{'ready' if ready else 'not ready'} after {time.monotonic() - began:.0f} s, with "
            f"{node.metric('copied_bytes_total') / 1e6:.0f} MB in {node.metric('tile_copies_total'):.0f} copies")
    bench.wait()
    print(*(line[:200] for line in node.log.read_text().splitlines()[-40:] + log.read_text().splitlines()[-16:]), sep="\n")
    return not ready, seen


run(trial, isolated=True)
