"""`gridfold chaos` at Kestrel's load against three nodes of four cores, with faults from outside. For an isolated trial.

A node owes service except from a fault until its /readyz gives 200. `chaos check` holds it to that.
A script's own arguments, such as --load-cores=12-15, replace the options below. --keep=DIR keeps the record and the logs.
"""
import gzip
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

from harness.cluster import PEER_PORT, PORT, Cluster, Node
from harness.tools import broken_promises
from harness.trial import CONTROL, GRIDFOLD, NoTrial, cleanup, repeat, require, shell, spawn

FULL = {"--cores": "0-3,4-7,8-11", "--load-cores": "12-19", "--memory": "6g", "--readings": "400000", "--queries": "2000"}
TINY = {"--cores": "", "--load-cores": "", "--memory": "512m", "--readings": "500", "--queries": "20"}
OPTIONS = (TINY if CONTROL else FULL) | dict(word.split("=", 1) for word in sys.argv[1:] if word != "--control")

# Nodes dial from any address, so the firewall knows their connections by their groups.
FIRST_GROUP = 60_001


def _pinned(cores: str) -> list[str]:
    return ["taskset", "--cpu-list", cores] if cores else []


class LoadedCluster:
    """Its seconds count from the start of the load."""

    def __init__(self, seed: int, seconds: int) -> None:
        self.cluster = Cluster(memory=OPTIONS["--memory"], warm_up=True)
        self.nodes = self.cluster.nodes
        for number, (node, cores) in enumerate(zip(self.nodes, (OPTIONS["--cores"] or ",,").split(","))):
            node.prefix = [*_pinned(cores), "setpriv", "--clear-groups", f"--regid={FIRST_GROUP + number}"]
        folder = self.cluster.folder
        self._record, self._log = folder / "run/record.jsonl.gz", folder / "chaos.log"
        if "--keep" in OPTIONS:
            cleanup.callback(self._keep)
        self._mark_connections()
        self.cluster.start()
        self._chaos = spawn(
            [*_pinned(OPTIONS["--load-cores"]), GRIDFOLD, "chaos", f"--seed={seed}", f"--seconds={seconds}", "--backup-every=0",
             f"--readings={OPTIONS['--readings']}", f"--queries={OPTIONS['--queries']}", f"--dir={self._record.parent}",
             "--url=" + ",".join(f"http://{node.host}:{PORT}" for node in self.nodes)], self._log)
        require("the load", self._record.exists, 120)
        self._began, self._seconds = time.time(), seconds
        self._duties: list[tuple[str, Node, float, float]] = []
        self._owes_since = dict.fromkeys(self.nodes, self._began)

    def note(self, text: str) -> None:
        print(f"{time.time() - self._began:6.1f} s  {time.strftime('%T')}  {text}", flush=True)

    def wait_until(self, second: float) -> None:
        time.sleep(max(0.0, self._began + second - time.time()))

    def excuse(self, *nodes: Node) -> None:
        for node in nodes:
            if since := self._owes_since.pop(node, None):
                self._duties += [(owed, node, since, time.time()) for owed in ("ANSWER_QUERIES", "TAKE_WRITES")]

    def await_ready(self, *nodes: Node, until: float) -> bool:
        """Each owes service from when it is ready. Says whether all were by that second."""
        began = time.time()

        def ask(node: Node) -> None:
            if node not in self._owes_since and node.ready():
                self._owes_since[node] = time.time()
                self.note(f"{node} is ready after {time.time() - began:.1f} s")

        stops = [repeat(partial(ask, node), 0.1) for node in nodes]
        while not self._owes_since.keys() >= set(nodes) and time.time() < self._began + until:
            time.sleep(0.1)
        for stop in stops:
            stop()
        return self._owes_since.keys() >= set(nodes)

    def owe(self, *nodes: Node) -> None:
        """They owe service from now on, ready or not."""
        for node in nodes:
            self._owes_since.setdefault(node, time.time())

    def cut_off(self, node: Node, until: float) -> None:
        """Clients still reach it."""
        self.excuse(node)
        self.note(f"cut off {node}")
        shell(f"nft 'add rule inet gridfold out ct mark & {1 << self.nodes.index(node)} != 0 drop'")
        since = time.time()
        self.wait_until(until)
        self._duties.append(("REFUSE_ALL", node, since, time.time()))
        self._mark_connections()

    def cut_power(self, *nodes: Node) -> None:
        """Their files leave the page cache, but what they had not synced is kept."""
        self.excuse(*nodes)
        self.note(f"cut the power of {nodes}")
        for node in nodes:
            node.process.send_signal(signal.SIGKILL)
        for node in nodes:
            node.process.wait()
            for path in filter(Path.is_file, node.dir.rglob("*")):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def start(self, *nodes: Node) -> None:
        self.note(f"start {nodes}")
        for node in nodes:
            node.start()

    def finish(self) -> list[str]:
        """Gives the promises of service that broke."""
        self.wait_until(self._seconds)
        self.excuse(*self.nodes)
        require("the read-back", lambda: "begun at" in self._log.read_text() or self._chaos.poll() is not None, 600)
        self._chaos.kill()  # Its own check does not know the duties.
        if dead := [node for node in self.nodes if not node.alive()]:
            sys.exit(f"{dead} EXITED, which is no known issue")
        if "begun at" not in self._log.read_text():
            raise NoTrial(self._log.read_text())
        for node in self.nodes:
            node.stop()
        self._record_duties()
        self.note("the record is whole")
        done = subprocess.run([GRIDFOLD, "chaos", "check", self._record], text=True, stdout=subprocess.PIPE)
        print(done.stdout)
        return broken_promises(done)

    def _mark_connections(self) -> None:
        """Gives each connection between nodes a bit for either end, and drops nothing."""
        rules = "".join(f"{end} tcp dport {PEER_PORT} ct mark set ct mark | {1 << number};"
                        for number, node in enumerate(self.nodes)
                        for end in (f"meta skgid {FIRST_GROUP + number}", f"ip daddr {node.host}"))
        shell(f"nft 'flush ruleset; table inet gridfold {{ chain out {{ type filter hook output priority 0; {rules} }}; }}'")

    def _record_duties(self) -> None:
        with gzip.open(self._record) as record:
            zero = json.loads(record.readline())["startedMs"] / 1000
        with gzip.open(self._record, "at") as record:
            for owed, node, since, until in self._duties:
                print(json.dumps({"event": "Duty", "owed": owed, "nodes": [f"{node.host}:{PORT}"], "fault": "outside",
                                  "fromMicros": int((since - zero) * 1e6), "toMicros": int((until - zero) * 1e6)}), file=record)

    def _keep(self) -> None:
        shutil.copytree(self.cluster.folder, OPTIONS["--keep"], ignore=shutil.ignore_patterns("data"))
