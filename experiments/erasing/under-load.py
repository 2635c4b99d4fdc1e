#!/usr/bin/env python3
"""Erases one of the bench's cars while the bench runs, and prints how long that takes.

Usage: under-load.py SECONDS BENCH_OPTION...

It erases once the bench has been live for SECONDS. Give `--check 0`, since the bench does not
know of the erasure. This checks instead that exactly the car's readings leave a past window.
"""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request

URL = "http://127.0.0.1:8400/v1/datasets"


def get(path: str) -> str:
    while True:
        try:
            with urllib.request.urlopen(URL + path, timeout=300) as reply:
                return reply.read().decode()
        except OSError:
            if bench.poll() is not None:
                sys.exit("the bench has ended")
            time.sleep(1)


def count(dataset: str, query: str) -> int:
    return json.loads(get(f"/{dataset}/aggregate?{query}"))["windows"][0]["count"]


def rows(dataset: str, query: str) -> list[str]:
    return get(f"/{dataset}/readings?{query}").split()[1:]


def now() -> int:
    return int(time.time() * 1000)


bench = subprocess.Popen(["bin/gridfold", "bench", *sys.argv[2:]])
while not (datasets := json.loads(get(""))["datasets"]):
    time.sleep(1)
name = datasets[-1]["name"]
while count(name, f"from={now() - 3_000}") == 0:
    time.sleep(1)
time.sleep(int(sys.argv[1]))

# The bench stops at a reply that counts a row as erased, so the rule ends before its late rows.
until = str(now() - 120_000)
past = f"to={until}"
car = rows(name, f"from={now() - 5_000}&to={now() - 4_990}")[0].split(",")[0]
before, own = count(name, past), len(rows(name, f"{past}&sensor={car}"))
print(f"erasing {own} of {before} readings", flush=True)
began = now()
rule = ["--sensor", car, "--to", until]
subprocess.run(["bin/gridfold", "erase", name, "car", *rule, "--yes"], check=True)
while json.loads(get(f"/{name}/erasures/car"))["state"] == "pending":
    time.sleep(1)
seconds = (now() - began) // 1000
gone, left = before - count(name, past), len(rows(name, f"{past}&sensor={car}"))
print(f"done in {seconds} s: {gone} are gone, and {left} are left", flush=True)
sys.exit(bench.wait() or gone != own or left > 0)
