"""Says where a returning node's seconds go.

    threads.py FOLDER STEP_SECONDS STEPS -- bin/gridfold bench --dir FOLDER ...

It runs the command. For the last node to restart, it prints when it logged each stage, and the cores that
each kind of thread used in each step after its launch. The row "peers" is the mean of the other nodes.
"""
import collections
import datetime
import json
import os
import re
import subprocess
import sys
import time

KINDS = {"C2": "C2 Comp", "C1": "C1 Comp", "gc": "G1 |GC ", "feed": "foreground", "catch": "catch_up", "fold": "folding",
         "build": "background", "search": "search|heavy", "http": "http", "io": "io\\b", "rest": ""}
STAGES = {"starts": "starts on", "joined": "joined its", "level": "has caught up", "index": "has loaded", "ready": "is ready"}


def nodes(folder: str) -> dict[int, int]:
    """The number of the node in each process."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/cmdline") as file:
                match = re.search(re.escape(folder) + r"/node-(\d+)", file.read())
            with open(f"/proc/{pid}/comm") as file:
                if match and file.read() == "java\n" and len(os.listdir(f"/proc/{pid}/task")) > 3:
                    found[int(pid)] = int(match[1])
        except OSError:
            pass
    return found


def stat(path: str) -> tuple[str, list[str]]:
    with open(path) as file:
        name, rest = file.read().split("(", 1)[1].rsplit(")", 1)
    return name, rest.split()


def cpu_seconds(pid: int) -> collections.Counter[str]:
    used: collections.Counter[str] = collections.Counter()
    for thread in os.listdir(f"/proc/{pid}/task"):
        name, fields = stat(f"/proc/{pid}/task/{thread}/stat")
        used[next(kind for kind, start in KINDS.items() if re.match(start, name))] += int(fields[11]) + int(fields[12])
    return used


def launched_at(pid: int) -> float:
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + int(stat(f"/proc/{pid}/stat")[1][19]) / 100


def main() -> None:
    folder, step, steps = sys.argv[1], float(sys.argv[2]), int(sys.argv[3])
    bench = subprocess.Popen(sys.argv[5:])
    samples: dict[int, list[tuple[float, collections.Counter[str]]]] = collections.defaultdict(list)
    numbers, launches = {}, {}
    while bench.poll() is None:
        for pid, number in nodes(folder).items():
            try:
                samples[pid].append((time.time(), cpu_seconds(pid)))
                numbers[pid], launches[pid] = number, launched_at(pid)
            except OSError:
                pass
        time.sleep(0.5)
    last = max(launches, key=lambda pid: launches[pid])
    launch = launches[last]

    def cores(pid: int, kinds: list[str], index: int) -> float:
        def until(at: float) -> int:
            before = [used for when, used in samples[pid] if when <= at]
            return sum(before[-1][kind] for kind in kinds) if before else 0
        return (until(launch + (index + 1) * step) - until(launch + index * step)) / step / 100

    stages = {}
    with open(f"{folder}/node-{numbers[last]}.log") as file:
        for line in file:
            for stage, words in STAGES.items():
                if words in line and datetime.datetime.fromisoformat(line.split()[0]).timestamp() > launch:
                    stages[stage] = round(datetime.datetime.fromisoformat(line.split()[0]).timestamp() - launch, 1)
    print(json.dumps(stages))
    for kind in KINDS:
        print(f"{kind:6}", *(f"{cores(last, [kind], i):.1f}" for i in range(steps)))
    peers = [pid for pid in samples if pid != last and samples[pid][-1][0] > launch]
    print("peers ", *(f"{sum(cores(pid, list(KINDS), i) for pid in peers) / max(1, len(peers)):.1f}" for i in range(steps)))
    sys.exit(bench.returncode)


main()
