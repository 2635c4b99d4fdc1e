"""Runs a benchmark with phases, and says in few words what clients saw and where a returning node's seconds went.

    threads.py FOLDER STEP_SECONDS STEPS -- bin/gridfold bench --dir FOLDER --timeline 2s ...

For each phase it prints each node's queries and all acknowledgements (p99/p99.9/worst in ms, and then -MISSED), and the good share of
each line of the timeline that was between 0 and 100%. For each node that restarts it prints when it logged each stage, and for the last
the tenths of a core that each kind of thread used in each step after its launch. With STEPS 0 it leaves those out.
"sys" is the kernel's part of them all, and "peers" is the mean of the other nodes. The whole output is in FOLDER.txt.
"""
import collections
import datetime
import os
import re
import subprocess
import sys
import time

KINDS = {"C2": "C2 Comp", "C1": "C1 Comp", "gc": "G1 |GC ", "feed": "foreground|catch_up", "fold": "folding",
         "build": "background", "search": "search|heavy", "http": "http", "main": "main", "java": "java", "rest": ""}
STAND_IN_NICE = 15
STAGES = {"starts": "starts on", "joined": "joined its", "level": "has caught up", "loaded": "has loaded",
          "warm": "is warm|time is over", "ready": "is ready"}
Used = collections.Counter[str]


def nodes(folder: str) -> dict[int, int]:
    """The number of the node in each process."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/cmdline") as file:
                match = re.search(r"io\.gridfold\.cli\.Main.node.*" + re.escape(folder) + r"/node-(\d+)", file.read())
            if match:
                found[int(pid)] = int(match[1])
        except OSError:
            pass
    return found


def stat(path: str) -> tuple[str, list[str]]:
    with open(path) as file:
        name, rest = file.read().split("(", 1)[1].rsplit(")", 1)
    return name, rest.split()


def ticks(pid: int, threads: dict[str, Used]) -> Used:
    """Threads that have ended keep their last figures."""
    for thread in os.listdir(f"/proc/{pid}/task"):
        name, fields = stat(f"/proc/{pid}/task/{thread}/stat")
        kind = next(kind for kind, start in KINDS.items() if re.match(start, name))
        kind = "stand" if int(fields[16]) >= STAND_IN_NICE else kind
        threads[thread] = collections.Counter({kind: int(fields[11]) + int(fields[12]), "sys": int(fields[12])})
    return sum(threads.values(), collections.Counter())


def launched_at(pid: int) -> float:
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + int(stat(f"/proc/{pid}/stat")[1][19]) / 100


def print_clients(text: str) -> None:
    tail = r"[\d.]+/([\d.]+/[\d.]+/[\d.]+)"
    for name, line, below in re.findall(r"^(\d+[sm]\S*): (.* q/s .*)\n((?:  .*\n)+)", text, re.M):
        each = re.findall(rf"node (\d+) {tail}(?: \((\d+) missed)?", below)
        words = [name, *(f"n{node} {times}{'-' + missed if missed else ''}" for node, times, missed in sorted(each))]
        words += re.findall(r"\d+ refused|(?:answers|ready|gone after) (?:[1-9][\d.]*|N)|SPOILED", line)
        words += [f"ack {ack}" for ack in re.findall(f"ack {tail}", line)]
        print(re.sub(r"(\d\d)\.\d|(swers|ady|used| after|OILED)", r"\1", re.sub(r"60[\d/]{12}", "", " ".join(words))))
    seconds = re.findall(r"^ +(\d+) s: ([\d.]+) q/s, ([\d.]+) good, \S+ (\d+) missed", text, re.M)
    shares = [(at, 100 * float(good) / max(1.0, float(rate))) for at, rate, good, _ in seconds if float(rate)]
    print("good%", *[f"{at}:{share:.0f}" for at, share in shares if 0.5 < share < 99.5][-12:], end=" ")
    print(*re.findall(r"^answers checked.*: (.*)", text, re.M)[-1:])


def main() -> None:
    folder, step, steps = sys.argv[1], float(sys.argv[2]), int(sys.argv[3])
    samples: dict[int, list[tuple[float, Used]]] = collections.defaultdict(list)
    threads: dict[int, dict[str, Used]] = collections.defaultdict(dict)
    numbers, launches = {}, {}
    with open(f"{folder}.txt", "w") as output:
        bench = subprocess.Popen(sys.argv[5:], stdout=output, stderr=output)
    while bench.poll() is None:
        for pid, number in nodes(folder).items():
            try:
                samples[pid].append((time.time(), ticks(pid, threads[pid])))
                numbers[pid], launches[pid] = number, launched_at(pid)
            except OSError:
                pass
        time.sleep(0.5)
    with open(f"{folder}.txt") as output:
        print_clients(output.read())
    restarted = sorted(launches, key=lambda pid: launches[pid])[len(set(numbers.values())):]
    for back in restarted:
        launch = launches[back]

        def tenths(pid: int, kinds: list[str], index: int) -> float:
            def until(at: float) -> int:
                before = [used for when, used in samples[pid] if when <= at]
                return sum(before[-1][kind] for kind in kinds) if before else 0
            return (until(launch + (index + 1) * step) - until(launch + index * step)) / step / 10

        stages: dict[str, float] = {}
        with open(f"{folder}/node-{numbers[back]}.log") as file:
            for line in file:
                for stage in (stage for stage, words in STAGES.items() if re.search(words, line)):
                    at = datetime.datetime.fromisoformat(line.split()[0]).timestamp() - launch
                    if at > 0:
                        stages.setdefault(stage, round(at, 1))
        print(*(f"{stage} {at}" for stage, at in stages.items()))
        if steps and back == restarted[-1]:
            kinds = [*KINDS, "stand"]
            for kind in [*kinds, "sys"]:
                print(kind, *(f"{tenths(back, [kind], i):.0f}" for i in range(steps)))
            peers = [pid for pid in samples if pid != back and samples[pid][0][0] < launch + 2 < samples[pid][-1][0]]
            print("peers", *(f"{sum(tenths(pid, kinds, i) for pid in peers) / max(1, len(peers)):.0f}" for i in range(steps)))
    sys.exit(bench.returncode)


main()
