"""A node that returns must become ready. Its fetches time out after a second, whatever their size, and start again.

Node c is behind a link of 20 Mbit/s, of which the feed takes a tenth. It returns after 20 s on an empty folder. What it
lacks would cross the link in a few seconds. The control leaves the link at full speed.
"""
import shutil
import time

from harness.cluster import Cluster
from harness.load import Feed
from harness.trial import CONTROL, Verdict, require, run, shell, until

PATIENCE_SECONDS = 90


def trial() -> Verdict:
    shell("mkdir -p /run/netns && mount -t tmpfs gridfold /run/netns && ip netns add far")
    shell("ip link add near type veth peer name far netns far && ip -n far link set lo up")
    for space, device, host in ("", "near", "10.77.0.1"), ("-n far", "far", "10.77.0.3"):
        shell(f"ip {space} addr add {host}/24 dev {device} && ip {space} link set {device} up")
        if not CONTROL:
            shell(f"tc {space} qdisc add dev {device} root tbf rate 20mbit burst 128k latency 30ms")
    shell("ip addr add 10.77.0.2/24 dev near")
    cluster = Cluster(warm_up=True)
    cluster.options.append("--insecure")
    a, b, c = cluster.nodes
    a.host, b.host, c.host = "10.77.0.1", "10.77.0.2", "10.77.0.3"
    c.prefix = ["nsenter", "--net=/run/netns/far"]
    cluster.start()
    Feed([a, b], rows=700, pause=0.1, writers=2)
    require("a trim", lambda: sum(node.metric("buffer_trims_total") for node in cluster.nodes), 60)
    time.sleep(5)
    require("a healthy cluster", cluster.healthy, 10)

    c.stop()
    time.sleep(20)
    shutil.rmtree(c.dir)
    c.start()
    healed = until(cluster.healthy, PATIENCE_SECONDS)
    return not healed, f"the cluster was {'' if healed else 'not '}healthy within {PATIENCE_SECONDS} s of c's start"


run(trial, isolated=True)
