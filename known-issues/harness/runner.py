"""Runs scripts side by side, each on cores of its own."""
import argparse
import os
import queue
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CORES = sorted(os.sched_getaffinity(0))

# Nodes size their pools by their cores, so a bug can depend on that number.
CORES_OF_A_TRIAL = 3
VERDICTS = {0: "HELD", 1: "BUG", 2: "NO TRIAL", 3: "SKIPPED"}


class Outcome(NamedTuple):
    """The verdict is one of VERDICTS, or BROKEN if the script's last line and its status disagree."""

    verdict: str
    summary: str
    output: str


class Runner:
    def __init__(self, description: str, slow_help: str) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("names", nargs="*", help="the scripts to run; by default all but the slow ones")
        parser.add_argument("--slow", action="store_true", help=slow_help)
        parser.add_argument("--control", action="store_true", help="leave each trigger out, so that no bug may show")
        parser.add_argument("--jobs", type=int, default=max(1, len(CORES) // 2), help="how many run at once")
        parser.add_argument("--seconds", type=int, default=600, help="the time limit of each that is not slow")
        self.options = parser.parse_args()
        self._places: queue.Queue[list[int]] = queue.Queue()
        self._slow: Sequence[Path] = ()

    def run(self, quick: Sequence[Path], slow: Sequence[Path], judge: Callable[[Path], bool]) -> None:
        """Judges the chosen scripts, and exits with 1 unless all pass. Slow ones have the whole machine, and no time limit."""
        names = set(self.options.names)
        if unknown := names - {script.stem for script in [*quick, *slow]}:
            sys.exit(f"There is no script {', '.join(sorted(unknown))}")
        chosen = [script for script in [*quick, *slow] if script.stem in names] if names else slow if self.options.slow else quick
        self._slow = slow
        jobs = 1 if set(chosen) & set(slow) else self.options.jobs
        for job in range(jobs):
            self._places.put([CORES[(job * len(CORES) // jobs + i) % len(CORES)] for i in range(CORES_OF_A_TRIAL)])
        with ThreadPoolExecutor(jobs) as pool:
            failed = [script.stem for script, passed in zip(chosen, pool.map(judge, chosen)) if not passed]
        print(f"{len(chosen) - len(failed)} of {len(chosen)} scripts went as expected" + (f", but not {', '.join(failed)}" * bool(failed)))
        sys.exit(bool(failed))

    def attempt(self, script: Path) -> Outcome:
        cores, began = self._places.get(), time.monotonic()
        command = [sys.executable, str(script), *["--control"] * self.options.control]
        limits = ["timeout", "--kill-after=20", str(self.options.seconds), "taskset", "--cpu-list", ",".join(map(str, cores))]
        done = subprocess.run(command if script in self._slow else limits + command, text=True, errors="replace",
                              env={**os.environ, "PYTHONPATH": str(Path(__file__).resolve().parents[1])},
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self._places.put(cores)
        last = done.stdout.strip().rpartition("\n")[2]
        verdict = VERDICTS.get(done.returncode)
        if verdict is None:
            verdict, last = "NO TRIAL", f"NO TRIAL: it ran out of time, or was killed (status {done.returncode})"
        summary = f"{script.stem} ({time.monotonic() - began:.0f} s): {last}"
        return Outcome(verdict if last.startswith(verdict) else "BROKEN", summary, done.stdout)


def report(outcome: Outcome, complaint: str) -> bool:
    """Prints the outcome, and gives whether there was no complaint."""
    print(outcome.summary + (complaint and f"\n  ERROR: {complaint}\n{outcome.output}"), flush=True)
    return not complaint
