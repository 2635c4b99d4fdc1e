"""Once a restarted node is ready, the next may be stopped. So its peers must not keep its host name's old address.

In a rolling restart each node keeps its host name and gets a new address, as pods do. No write arrives until the second
node is stopped. In the control the addresses stay.
"""
import signal
import socket
import time

from harness.cluster import Cluster, address
from harness.load import Feed, readings
from harness.trial import CONTROL, Verdict, require, run, shell


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    hosts = cluster.folder / "hosts"

    def publish() -> None:
        # Its length never changes, so no reader sees a part.
        with hosts.open("r+") as file:
            file.write(f"127.0.0.1 localhost {socket.gethostname()}\n" + "".join(f"{n.host:16} {n.host_name}\n" for n in cluster.nodes))

    for node in cluster.nodes:
        node.host_name = f"{node}.gridfold.test"
    hosts.touch()
    publish()
    shell(f"mount --bind {hosts} /etc/hosts")
    a, b, c = cluster.start()
    c.store("speed", readings(50))
    require("a healthy cluster", cluster.healthy, 60)
    time.sleep(32)  # The first look-ups leave the cache.

    a.stop(signal.SIGTERM)
    time.sleep(1)
    if not CONTROL:
        a.host = address(11)
        publish()
    a.start()
    require("a to be ready", a.ready, 120)
    b.stop(signal.SIGTERM)
    time.sleep(1)
    feed = Feed([c], rows=50, pause=0.1)
    time.sleep(15)
    statuses = feed.statuses()
    return statuses.total() - statuses[200] > 1, f"with a ready again and b stopped, writes through c got {dict(statuses)}"


run(trial, isolated=True)
