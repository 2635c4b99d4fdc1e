#!/usr/bin/env python3
"""Upgrades three loaded nodes under TLS by the changelog's steps, and compares every reading with what was sent.

    experiments/upgrade/check.py OLD_LAUNCHER NEW_LAUNCHER [--memory 1g] [--seconds 30]

It also restores the old release's backup file and repository in the new one, and goes back by that file.
It uses the ports 8400-8402 and 7400-7402.
"""
import argparse
import contextlib
import json
import random
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import NamedTuple

NAMES, DAY = "abc", 86_400_000
URLS = [f"https://127.0.0.1:{8400 + i}" for i in range(3)]


class Row(NamedTuple):
    sensor: str
    millis: int
    lat: Decimal
    lon: Decimal
    value: Decimal
    tags: tuple[str, ...]


def call(node: int, method: str, path: str, body: str | None = None, kind: str = "application/json") -> tuple[int, str]:
    headers = {"Authorization": "Bearer " + (secrets / "admin.token").read_text().strip(), "Content-Type": kind}
    request = urllib.request.Request(URLS[node] + path, body.encode() if body else None, headers, method=method)
    try:
        with opener.open(request, timeout=60) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as failure:
        return 0, repr(failure)


def must(node: int, method: str, path: str, body: str | None = None, kind: str = "application/json") -> str:
    end = time.monotonic() + 240
    while (reply := call(node, method, path, body, kind))[0] != 200:
        assert reply[0] in (0, 429, 503) and time.monotonic() < end, (path, reply)
        time.sleep(0.2)
    return reply[1]


def command(launcher: str, *words: object, status: int = 0) -> str:
    access = ["--url", ",".join(URLS), "--ca-file", secrets / "ca.pem", "--token-file", secrets / "admin.token"]
    done = subprocess.run([launcher, *map(str, [*words, *access])], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert done.returncode == status, (words, done.returncode, done.stdout)
    return done.stdout


def knows(launcher: str, words: str, text: str) -> bool:
    return text in subprocess.run([launcher, *words.split(), "--help"], capture_output=True, text=True).stdout


def start(launcher: str, data: str, i: int) -> subprocess.Popen[bytes]:
    founders = ",".join(f"{name}=127.0.0.1:{7400 + k}" for k, name in enumerate(NAMES))
    name = NAMES[i]
    with (folder / f"{name}.log").open("ab") as log:
        return subprocess.Popen(
            [launcher, "node", f"--name={name}", f"--dir={folder / data / name}", f"--machine={name}", f"--memory={options.memory}",
             f"--port={8400 + i}", f"--peer-port={7400 + i}", f"--founders={founders}", f"--security={secrets}/nodes/{name}"],
            stdout=log, stderr=log)


@contextlib.contextmanager
def cluster(launcher: str, data: str) -> Iterator[None]:
    is_new = not (folder / data).exists()
    nodes = [start(launcher, data, i) for i in range(3)]
    try:
        if is_new and knows(launcher, "", "bootstrap"):
            must(0, "POST", "/v1/bootstrap" + "?replace=any" * knows(launcher, "bootstrap", "--replace"))
        for i in range(3):
            must(i, "GET", "/readyz")
        yield
        assert all(node.poll() is None for node in nodes), "a node has ended"
    except BaseException:
        print(*((folder / f"{name}.log").read_text()[-3000:] for name in NAMES), sep="\n")
        raise
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()


def draw(dataset: str, count: int, oldest: int) -> list[Row]:
    now = int(time.time() * 1000)

    def near(middle: float) -> Decimal:
        return Decimal(f"{random.gauss(middle, random.choice([0.01, 0.3])):.7f}")

    return [Row(f"car-{int(random.paretovariate(0.4)) % 50_000}-{random.randrange(999)}", now - random.randrange(oldest),
                near(52.5), near(13.4), Decimal(f"{random.uniform(-5, 130):.3f}"),
                (random.choice(["", str(random.randrange(360))]), random.choice(["", "car", "truck"])) if dataset == tagged else ())
            for _ in range(count)]


def send(dataset: str, rows: list[Row]) -> None:
    lines = ["time,sensor,lat,lon,value" + ",heading,class" * (dataset == tagged)]
    lines += [",".join(map(str, [row.millis, row.sensor, *row[2:5], *row.tags])) for row in rows]
    must(random.randrange(3), "POST", f"/v1/datasets/{dataset}/readings", "\n".join(lines) + "\n", "text/csv")
    sent[dataset].update(rows)


@contextlib.contextmanager
def feed() -> Iterator[None]:
    """Live and late rows, of which some are sent twice. A write is repeated until it is acknowledged."""
    stop, ends = threading.Event(), []

    def loop(dataset: str) -> None:
        while not stop.wait(0.2):
            rows = draw(dataset, 500, 2000) + draw(dataset, 20, DAY)
            send(dataset, rows)
            if random.random() < 0.1:
                send(dataset, rows)
        ends.append(dataset)

    threads = [threading.Thread(target=loop, args=[dataset], daemon=True) for dataset in sent]
    for thread in threads:
        thread.start()
    yield
    stop.set()
    for thread in threads:
        thread.join()
    assert len(ends) == len(threads), "a feed has failed"


def exported(node: int, dataset: str) -> list[Row]:
    lines = (line.split(",") for line in must(node, "GET", f"/v1/datasets/{dataset}/readings").splitlines()[1:])
    return [Row(sensor, round(datetime.fromisoformat(at).timestamp() * 1000), Decimal(lat), Decimal(lon), Decimal(value), tuple(tags))
            for sensor, at, lat, lon, value, *tags in lines]


def compare(what: str, expected: dict[str, set[Row]]) -> None:
    for dataset, rows in expected.items():
        found = exported(random.randrange(3), dataset)
        assert len(found) == len(rows) and set(found) == rows, (
            what, dataset, len(found), len(rows), list(rows - set(found))[:3], list(set(found) - rows)[:3])
        for i, corner in enumerate(random.sample(found, 12)):
            size, end = Decimal(random.choice(["0.002", "0.05", "1"])), corner.millis + random.choice([5_000, DAY, 9 * DAY])
            values = [row.value for row in rows
                      if 0 <= row.lon - corner.lon <= size and 0 <= row.lat - corner.lat <= size and corner.millis <= row.millis < end]
            query = f"bbox={corner.lon},{corner.lat},{corner.lon + size},{corner.lat + size}&from={corner.millis}&to={end}"
            [got] = json.loads(must(i % 3, "GET", f"/v1/datasets/{dataset}/aggregate?{query}"), parse_float=Decimal)["windows"]
            due = {"count": len(values), "sum": sum(values), "min": min(values), "max": max(values)}
            assert due.items() <= got.items(), (what, query, got, due)
    listed = {one["name"]: one for one in json.loads(must(0, "GET", "/v1/datasets"))["datasets"]}
    assert listed["kept"]["retention_ms"] == 30 * DAY, listed
    print(f"{what}: {sum(map(len, expected.values())):,} readings and {12 * len(expected)} answers are as sent", flush=True)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("old")
parser.add_argument("new")
parser.add_argument("--memory", default="512m")
parser.add_argument("--seconds", type=int, default=15, help="of feed, before and after the upgrade")
options = parser.parse_args()
signal.signal(signal.SIGTERM, signal.default_int_handler)
old, new = options.old, options.new
sent: dict[str, set[Row]] = {"speed": set(), "kept": set()}
tagged = "speed" if knows(old, "import", "--tag") else ""
has_repositories = knows(old, "backup", "--keep")

with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    secrets, file, repository = folder / "secrets", folder / "old.backup", folder / "repository"
    subprocess.run([old, "init", f"--dir={secrets}", *(f"{name}=127.0.0.1" for name in NAMES)], check=True, capture_output=True)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=secrets / "ca.pem")))

    with contextlib.ExitStack() as feeding:
        with cluster(old, "live"):
            if tagged:
                must(0, "PUT", f"/v1/datasets/{tagged}/tags", '{"heading": "angle", "class": ["car", "truck"]}')
            for dataset in sent:
                for _ in range(10):
                    send(dataset, draw(dataset, 5000, 2 * DAY))
            command(old, "retention", "kept", "30d", *["--yes"] * knows(old, "retention", "--yes"))
            if has_repositories:
                command(old, "backup", "--to", repository)
            with feed():
                time.sleep(options.seconds)
            command(old, "backup", file)
            if has_repositories:
                command(old, "backup", "--to", repository)
            saved = {dataset: set(rows) for dataset, rows in sent.items()}
            compare("before the upgrade", saved)
            feeding.enter_context(feed())
            time.sleep(options.seconds)
        with cluster(new, "live"):
            time.sleep(options.seconds)
            feeding.close()
            compare("upgraded under the feed", sent)
            if has_repositories:
                print("The old backup command says:", command(old, "backup", folder / "refused", status=1).strip())
                subprocess.run(["cp", "-a", repository, folder / "continued"], check=True)
                command(new, "backup", "--to", folder / "continued")
    with cluster(new, "live"):
        compare("restarted", sent)

    sources = {file: saved} | ({repository: saved, folder / "continued": sent} if has_repositories else {})
    for source, expected in sources.items():
        with cluster(new, f"from-{source.name}"):
            command(new, "restore", source)
            compare(f"restored from {source.name}", expected)

    assert start(old, "live", 0).wait(120) != 0, "the old release must stop on an upgraded folder"
    print("The old release says:", (folder / "a.log").read_text().strip().splitlines()[-1])
    with cluster(old, "back"):
        command(old, "restore", file)
        compare("gone back", saved)
print("HELD")
