"""Small senders that are two minutes behind must not be shut out while others catch up from further back.

A node of 1g has one core and busy dashboards. 300 gateways resume a feed from 240 s behind, and obey Retry-After. One punctual
sender goes on beside them. Once the flow is overloaded, eight more each have a single write of 100 readings, which are 110 s newer
than the gateways'. They use the Java client with its default settings, which retry for two minutes. The bug shows if
most of them fail.
In the control those readings are as old as the gateways'. It needs two cores, and takes up to three minutes.
"""
import math
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter

from harness.cluster import HEADER, PORT, Cluster
from harness.customers import Client, Crowd
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, HOME, NoTrial, Verdict, cleanup, over, repeat, run, until

OPTIONS = dict(word[2:].split("=") for word in sys.argv[1:] if "=" in word)
SENDERS, ROWS, BEHIND, RATE, NEWER = 300, 1_000, 240, int(OPTIONS.get("rate", 130_000)), 0 if CONTROL else 110
PERIOD = SENDERS * ROWS / RATE
PROGRAM = """
import io.gridfold.client.*;
import java.time.Instant;
import java.util.List;
import java.util.stream.*;

public class Small {
  public static void main(String[] args) {
    var clients = Stream.generate(() -> Gridfold.at(List.of(args[0])).build()).limit(8).toList();
    System.out.println("ready");
    long millis = new java.util.Scanner(System.in).nextLong(), began = System.nanoTime();
    clients.forEach(cluster -> Thread.ofPlatform().start(() -> {
      int status = 200;
      try {
        cluster.write("speed", IntStream.range(0, 100)
            .mapToObj(n -> new Reading("van-" + n, Instant.ofEpochMilli(millis), 52.5, 13.4, 30)).toList());
      } catch (GridfoldException e) {
        status = e.lastStatus();
      }
      System.out.println((System.nanoTime() - began) / 1_000_000_000 + " " + status);
    }));
  }
}
"""


def district() -> str:
    lon, lat = 13.45 + random.random() / 10, 52.45 + random.random() / 10
    return ",".join(f"{lon + 0.3 * math.cos(i * math.pi / 6):.5f},{lat + 0.3 * math.sin(i * math.pi / 6):.5f}" for i in range(12))


def trial() -> Verdict:
    cores = sorted(os.sched_getaffinity(0))
    cluster = Cluster("a", "1g", founders=1)
    [node] = cluster.nodes
    node.prefix = ["taskset", "-c", str(cores[0])]
    os.sched_setaffinity(0, cores[1:])
    source = cluster.folder / "Small.java"
    source.write_text(PROGRAM)
    jdk = subprocess.check_output([GRIDFOLD, "--java-home"], text=True).strip()
    small = subprocess.Popen([f"{jdk}/bin/java", "-cp", f"{HOME}/cli/target/lib/*", source, f"http://{node.host}:{PORT}"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cleanup.callback(small.kill)
    cluster.start()
    for _ in range(20):
        node.store("asked", readings(50_000))
    node.store("speed", readings(10))
    assert small.stdout and small.stdout.readline()
    Crowd(12, 600, lambda _: Client(node), lambda client: client.ask(
        "GET", f"/v1/datasets/asked/aggregate?polygon={district()}&max_value={random.randrange(50, 150)}"))
    repeat(lambda: node.write("speed", readings(10)), 0.25)
    bodies = [HEADER + "".join(f"g{k}-{i},@{i % 10},{52 + random.random():.6f},{13 + random.random():.6f},{i % 131}\n"
                               for i in range(ROWS)) for k in range(SENDERS)]
    due, statuses = [time.time() - BEHIND + k * PERIOD / SENDERS for k in range(SENDERS)], Counter[int]()

    def gateway(k: int) -> None:
        client = Client(node)
        while not over.wait(due[k] - time.time()):
            status, _ = client.ask("POST", "/v1/datasets/speed/readings", bodies[k].replace("@", str(int(due[k] * 100))), "text/csv")
            statuses[status] += 1
            if status == 200:
                due[k] += PERIOD
            else:
                over.wait(1 + random.random() / 4)

    for k in range(SENDERS):
        threading.Thread(target=gateway, args=(k,), daemon=True).start()
    time.sleep(15)
    statuses.clear()
    if not until(lambda: statuses[429] > 600, 30):
        raise NoTrial(f"the flow was not overloaded: {statuses}")
    statuses.clear()
    middle, began = sorted(due)[SENDERS // 2], time.time()
    said = small.communicate(f"{int((middle + NEWER) * 1000)}\n", 150)[0]
    ends = [(int(line.split()[0]), int(line.split()[1])) for line in said.splitlines()]
    return sum(status != 200 for _, status in ends) > len(ends) / 2, (
        f"eight writes of 100 readings, {began - middle - NEWER:.0f} s old, ended with these seconds and statuses: {ends}. "
        f"Meanwhile the gateways got {dict(statuses)}, "
        f"and went from {began - middle:.0f} s behind to {time.time() - sorted(due)[SENDERS // 2]:.0f}")


run(trial)
