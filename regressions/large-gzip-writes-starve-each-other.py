"""Legal writes that are sent again after each 429 must get through to an idle node. That holds for large gzipped ones that come at once.

Each client waits as Retry-After says. In the control the same clients take turns.
"""
import gzip
import http.client
import threading
import time

import harness.cluster
from harness.cluster import HEADER, Cluster
from harness.trial import CONTROL, NoTrial, Verdict, run

CLIENTS, ROWS, SECONDS = 5, 270_000, 40


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("speed", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    bodies = [gzip.compress((HEADER + "".join(f"car-{n % 1000},{1709625600000 + n},52.5,13.4,{client}\n" for n in range(ROWS))).encode())
              for client in range(CLIENTS)]
    statuses: list[int] = []
    turn = threading.Semaphore(1 if CONTROL else CLIENTS)
    end = time.monotonic() + SECONDS

    def send(body: bytes) -> None:
        while time.monotonic() < end:
            with turn:
                connection = http.client.HTTPConnection(node.host, harness.cluster.PORT, timeout=30)
                connection.request("POST", "/v1/datasets/speed/readings", body, {"Content-Type": "text/csv", "Content-Encoding": "gzip"})
                reply = connection.getresponse()
                connection.close()
            statuses.append(reply.status)
            if reply.status != 429:
                return
            time.sleep(int(reply.getheader("Retry-After", "1")))

    clients = [threading.Thread(target=send, args=(body,)) for body in bodies]
    began = time.monotonic()
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    if set(statuses) - {200, 429}:
        raise NoTrial(f"the writes got {set(statuses)}")
    return statuses.count(200) < CLIENTS, (
        f"{statuses.count(200)} of {CLIENTS} writes were taken in {time.monotonic() - began:.0f} s, with {statuses.count(429)} refusals")


run(trial)
