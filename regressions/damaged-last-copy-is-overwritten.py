"""Only a and b have a write. b is lost, and a has a flipped bit in its buffer and in an older segment. It starts together with c.

Nobody accepts the loss, so `recover` must still find the write. In the control a starts once the loss is named.
"""
import shutil
import subprocess
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, require, run

MARK = b"only-on-two-machines"


def rows(sensor: str, count: int) -> str:
    return "".join(f"{sensor},2024-03-05T08:00:00Z,52.5,13.4,{i}\n" for i in range(count))


def recovers_the_write(*folders: Path) -> bool:
    file = new_folder() / "saved.backup"
    subprocess.run([GRIDFOLD, "recover", "--yes", *folders, "--output", file], capture_output=True)
    return MARK in file.read_bytes()


def trial() -> Verdict:
    cluster = Cluster("abcde", memory="384m", settings=["give-up=15s", "checkpoint=3s"])
    nodes = cluster.nodes
    cluster.nodes = nodes[:3]
    a, b, c = cluster.start()
    a.store("speed", "".join(f"car{i},{1700000000000 + i * i},52.{i:05},13.{i * 7919 % 10000:04},{i}\n" for i in range(15_000)))
    cluster.nodes = nodes
    d, e = nodes[3:]
    d.start()
    e.start()
    require("five members", cluster.healthy, 90)

    c.stop()
    a.store("speed", rows(MARK.decode(), 7))
    require("a checkpoint", lambda: int(cluster.status()["nodes"][0]["sealed_rows"]) == 15007, 15)
    a.stop()
    b.stop()
    shutil.rmtree(b.dir)
    for log in (a.dir / "intake").glob("*.log"):
        log.write_bytes(log.read_bytes().replace(MARK, MARK.capitalize(), 1))
    older = max(a.dir.glob("tiles/*/*.segment"), key=lambda file: file.stat().st_size)
    content = bytearray(older.read_bytes())
    content[len(content) // 2] ^= 1
    older.write_bytes(content)
    if not recovers_the_write(a.dir):
        raise NoTrial("the folder of a lacks the write")
    c.start()
    if CONTROL:
        require("a named loss", lambda: d.must("GET", "/v1/loss").json()["parts"] and c.ready(), 60)
    a.start()
    time.sleep(20)
    reply = d.query("speed")
    for node in a, c, d, e:
        node.stop()
    print(a.log.read_text()[-900:])
    kept = recovers_the_write(a.dir, c.dir, d.dir, e.dir)
    return not kept, f"a query gets {reply.status}. The folder of a had the write, and now {'some' if kept else 'no'} folder has"


run(trial, isolated=True)
