"""A dataset takes one quantity, also if its first write after a deletion goes to a node that has yet to hear of that.

The client deletes the dataset at one node, and then writes at another, with the admin cut of the deletion's reply.
That node's link to its peers is lost for 0.3 s. The control leaves that out. Needs root and nft.
With --race there is no fault, and 300 rounds. With --remade another quantity makes the dataset again before that write.
"""
import subprocess
import sys
import threading
import time

from harness.cluster import PEER_PORT, Cluster, Node, Reply, admin_cut
from harness.trial import CONTROL, Verdict, run, shell


def line(node: Node, dataset: str, quantity: str, value: int, headers: dict[str, str] = {}) -> Reply:
    return node.call("POST", f"/v1/datasets/{dataset}/readings?precision=s",
                     f"{quantity},sensor={quantity} lat=52.5,lon=13.4,value={value} 1741075200",
                     kind="text/x-line-protocol", headers=headers)


def deafen(node: Node) -> None:
    """Drops all that its peers send it, also on the connections that it has dialled."""
    sockets = subprocess.run(["ss", "-Htnp"], text=True, capture_output=True, check=True).stdout.splitlines()
    dialled = [row.split()[3].rsplit(":", 1)[1] for row in sockets
               if f"pid={node.process.pid}," in row and row.split()[4].endswith(f":{PEER_PORT}")]
    rules = [f"ip daddr {node.host} tcp dport {PEER_PORT}", *(f"tcp sport {PEER_PORT} tcp dport {port}" for port in dialled)]
    shell(f"nft '{'; '.join(f'add rule ip cut in {rule} drop' for rule in rules)}'")


def trial() -> Verdict:
    cluster = Cluster("abc", "512m")
    cluster.start()
    time.sleep(8)
    leader, late = cluster.in_ledger("leader")[0], cluster.in_ledger("member")[0]
    shell("nft add table ip cut && nft add chain ip cut in '{ type filter hook input priority 0; }'")
    mixed = []
    rounds = 300 if "--race" in sys.argv else 5
    for number in range(rounds):
        name = f"d{number}"
        for _ in range(2):
            line(late, name, "speed", 10)
        time.sleep(0.05 if "--race" in sys.argv else 0.5)
        cut = not CONTROL and "--race" not in sys.argv
        if cut:
            deafen(late)
        deleted = leader.must("DELETE", f"/v1/datasets/{name}")
        # Here the dataset has another quantity by the time that the write comes.
        remade = line(leader, name, "coolant", 90) if "--remade" in sys.argv else None
        if CONTROL:
            time.sleep(0.3)
        if cut:
            threading.Timer(0.3, shell, ["nft flush chain ip cut in"]).start()
        first = line(late, name, "speed", 10, admin_cut(remade or deleted))
        time.sleep(0.5 if cut else 0)
        second = remade or line(leader, name, "coolant", 90)
        if first.status == second.status == 200:
            mixed.append(leader.query(name).json()["windows"][0])
        if "--race" in sys.argv:
            leader.must("DELETE", f"/v1/datasets/{name}")
    return bool(mixed), f"{len(mixed)} of {rounds} datasets took both speed and coolant {mixed[:1]}"


run(trial, isolated=True)
