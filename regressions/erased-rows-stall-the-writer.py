"""A `BatchWriter` must name the readings that match an erasure, and send no batch again to find them.

A depot's box is erased until tomorrow, and every tenth reading of the feed lies in it. The writer has its usual
settings, and a listener. The node counts the requests. In the control the erased box lies elsewhere.
"""
import json
import subprocess
import time

from harness.cluster import PORT, Cluster, admin_cut
from harness.trial import CONTROL, GRIDFOLD, HOME, Verdict, require, run

ROWS = 20_000
PROGRAM = """
import io.gridfold.client.*;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;

public class Feed {
  public static void main(String[] args) {
    var told = new AtomicInteger();
    Gridfold cluster = Gridfold.at(java.util.List.of(args[0])).build();
    long began = System.nanoTime();
    var settings = BatchWriter.Settings.DEFAULTS.withOnRejected((one, _) -> told.addAndGet(one.lat() < 52.1 ? 1 : 1_000_000));
    try (var writer = cluster.writer("speed", settings)) {
      for (int n = 0; n < Integer.parseInt(args[1]); n++) {
        writer.add(new Reading("car-" + n, Instant.now(), n % 10 == 0 ? 52.05 : 52.5, 13.05, 30));
      }
    }
    System.out.println((System.nanoTime() - began) / 1_000_000 + " " + told);
  }
}
"""


def trial() -> Verdict:
    cluster = Cluster("a", founders=1)
    [node] = cluster.start()
    node.store("speed", "car-0,1767600000000,52.5,13.4,30\n")
    now = int(time.time() * 1000)
    rule = json.dumps({"bbox": "14,52,14.1,52.1" if CONTROL else "13,52,13.1,52.1", "from": now - 3_600_000, "to": now + 80_000_000})
    require("the erasure", lambda: node.call("PUT", "/v1/datasets/speed/erasures/depot", rule,
                                             headers=admin_cut(node.must("GET", "/v1/datasets"))).status in (200, 202), 30)
    time.sleep(3)
    before = node.metric("http_replies_total")
    source = cluster.folder / "Feed.java"
    source.write_text(PROGRAM)
    jdk = subprocess.check_output([GRIDFOLD, "--java-home"], text=True).strip()
    said = subprocess.run([f"{jdk}/bin/java", "-cp", f"{HOME}/cli/target/lib/*", source, f"http://{node.host}:{PORT}", str(ROWS)],
                          check=True, stdout=subprocess.PIPE, text=True).stdout.split()
    sent = node.metric("http_replies_total") - before
    wrong = int(said[1]) != (0 if CONTROL else ROWS // 10)
    return wrong or sent > ROWS / 10, f"{ROWS} readings took {said[0]} ms and {sent:.0f} requests, and the listener heard of {said[1]}"


run(trial)
