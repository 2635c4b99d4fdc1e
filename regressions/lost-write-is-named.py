"""A write's only two copies are lost. Its queries are refused and another dataset goes on, until `accept-loss` names it.

One of the two folders then comes back, and every node must still give the same answer.
"""
import shutil
import subprocess

from harness.cluster import PORT, Cluster
from harness.load import readings
from harness.trial import GRIDFOLD, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster(memory="384m")
    a, b, c = cluster.start()
    a.store("speed", readings(100))
    require("a healthy cluster", cluster.healthy, 60)
    c.stop()
    a.store("speed", readings(7))
    a.stop()
    b.stop()
    shutil.copytree(a.dir, cluster.folder / "found")
    for node in a, b:
        shutil.rmtree(node.dir / "intake")
    for node in cluster.nodes:
        node.start()

    def all_count(dataset: str, count: int) -> bool:
        replies = [node.query(dataset) for node in cluster.nodes]
        return all(reply.status == 200 and reply.json()["windows"][0]["count"] == count for reply in replies)

    if not until(lambda: all(node.ready() for node in cluster.nodes), 60):
        return True, "the nodes do not get ready"
    c.store("other", readings(1))
    if not all_count("other", 1) or any(node.query("speed").status != 503 for node in cluster.nodes):
        return True, f"the queries got {a.query('other').text.strip()} and {a.query('speed').text.strip()}"
    done = subprocess.run([GRIDFOLD, "accept-loss", "--yes", f"--url=http://{b.host}:{PORT}"], capture_output=True, text=True)
    if done.returncode or "readings of speed" not in done.stdout or not until(lambda: all_count("speed", 100), 30):
        return True, f"accept-loss said {done.stdout + done.stderr}, and a query then got {a.query('speed').text.strip()}"
    a.stop()
    shutil.rmtree(a.dir)
    shutil.copytree(cluster.folder / "found", a.dir)
    a.start()
    if not until(a.ready, 60):
        return True, "the node on the folder that was found does not get ready"
    return not all_count("speed", 100), " ".join(done.stdout.split())


run(trial)
