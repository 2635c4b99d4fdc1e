"""Trials by `gridfold bench` and `gridfold chaos`. Their control is a tiny size.

A script's own arguments, such as --url=... or --scale=3, replace the trial's options. An empty value removes one.
"""
import json
import re
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass

from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder

THREE_NODES = "--cores=0-3,4-7,8-11 --load-cores=12-19"
TINY_BENCH = ("--nodes=3 --cores= --load-cores= --memory=512m --scale=0.002 --feed= --queries= --rows=100 --preload=0s --warm-up=5s "
              "--check=2 --drill-time=3s --down-time=2s --gone-time=30s --outage=10s --recovery-time=60s --feed-limit=1000")
TINY_CHAOS = "--nodes=3 --faults=kill --seconds=5 --readings=500 --queries=20 --restores=0 --memory=512m"


def _run(tool: str, options: str) -> subprocess.CompletedProcess[str]:
    words = ["--port=11500", *options.split(), *(word for word in sys.argv[1:] if word != "--control")]
    chosen = dict(word.rsplit("=", 1) for word in words)
    command = [GRIDFOLD, tool, *(f"{name}={value}" for name, value in chosen.items() if value)]
    print(*command, flush=True)
    done = subprocess.run(command, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    print(done.stdout)
    return done


@dataclass(frozen=True)
class Step:
    """A step or a drill of `bench`. Each method gives what was wrong with it, if anything."""

    name: str
    note: str
    counts: dict[str, int]
    query_millis: dict[str, float]
    ack_millis: dict[str, float]
    held_feed: bool

    def refusals(self) -> list[str]:
        wrong = [f"{self.name}: {self.counts[what]} {what}" for what in ("misses", "refused writes") if self.counts.get(what)]
        return wrong + [f"{self.name}: the feed fell behind"] * (not self.held_feed)

    def slowness(self, figure: str = "p99") -> list[str]:
        millis = self.query_millis[f"{figure}_ms"] if self.query_millis else 0  # A tiny drill can end before its first query.
        return [f"{self.name}: the queries' {figure} was {millis:.0f} ms"] * (millis > 200)

    def slow_writes(self, figure: str, limit: float) -> list[str]:
        millis = self.ack_millis.get(f"{figure}_ms", 0)
        return [f"{self.name}: the acknowledgements' {figure} was {millis:.0f} ms"] * (millis > limit)

    def noted_over(self, limit: float, pattern: str) -> list[str]:
        """The pattern finds figures in the drill's note."""
        return [f"{self.name}: {self.note}"] * (max(map(float, re.findall(pattern, self.note))) > limit)


def bench(options: str) -> list[Step]:
    file = new_folder() / "result.json"
    if CONTROL:
        options = re.sub(r"--duration=[1-9]\w*", "--duration=5s", f"{options} {TINY_BENCH}")
    _run("bench", f"{options} --json={file}")
    result = json.loads(file.read_text())
    if result["verdict"]["wrong"]:
        sys.exit(f"WRONG ANSWERS, which is no known issue: {result['verdict']}")
    return [Step(step["name"], step["note"], step["counts"], step["latencies"].get("all", {}), step["latencies"].get("ack", {}),
                 step["held_feed"])
            for step in result["steps"] + result["drills"]]


def bench_on_machines(options: str) -> list[Step]:
    """For a cluster that you have started. Run the script on each machine that makes load, with --url=, --part= and --meet=."""
    if not CONTROL and not any(word.startswith("--url=") for word in sys.argv):
        raise NoTrial("this needs a large cluster's --url=")
    return bench(f"--preload=0s --retention=21m {options}")


def chaos(options: str) -> list[str]:
    return broken_promises(_run("chaos", f"{options} --dir={new_folder()}/run {TINY_CHAOS if CONTROL else ''}"))


def broken_promises(done: subprocess.CompletedProcess[str]) -> list[str]:
    """Gives the promises of service that a report of `chaos` calls broken."""
    broken = re.findall(r"^BROKEN +(\S+)", done.stdout, re.MULTILINE)
    broken = [promise for promise in broken if promise != "the-run-proves-something"]
    if done.returncode and not broken:
        raise NoTrial(f"chaos exited with {done.returncode}, and proved nothing")
    if others := set(broken) - {"queries-go-on", "writes-go-on", "refusals-take-five-seconds-at-most"}:
        sys.exit(f"BROKEN PROMISES, which are no known issue: {others}")
    return broken


def verdict(complaints: Iterable[list[str]]) -> Verdict:
    wrong = [complaint for some in complaints for complaint in some]
    return bool(wrong), "; ".join(wrong) or "every target was met"
