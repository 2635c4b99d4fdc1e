#!/usr/bin/env python3
"""Runs the examples of docs/recipes.md on loopback, and compares what they print with the page.

It needs a built checkout, and duckdb, kcat and Mosquitto's programs on the PATH. Run it with a Python that has pandas and h3.
KAFKA_CLASSPATH names the jars of a Kafka broker, such as those that the tests of `cli` use.
"""

import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
EXAMPLE = re.compile(r"```(sh|python)\n(.*?)```\n+```text\n(.*?)```", re.S)
BROKER = """
node.id=1
process.roles=broker,controller
listeners=PLAINTEXT://127.0.0.1:9092,CONTROLLER://127.0.0.1:9093
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:9093
log.dirs=kafka
offsets.topic.replication.factor=1
"""


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_servers(servers: list[subprocess.Popen[str]]) -> None:
    java_home = subprocess.check_output(["gridfold", "--java-home"], text=True).strip()
    java = [f"{java_home}/bin/java", "-Xmx512m", "-cp", os.environ["KAFKA_CLASSPATH"]]
    Path("broker.properties").write_text(BROKER)
    subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id=cmVjaXBlcy1yZWNpcGVzLQ", "-c", "broker.properties"],
                   check=True, capture_output=True)
    for command in [*java, "kafka.Kafka", "broker.properties"], ["mosquitto", "-p", "1883"]:
        servers.append(subprocess.Popen(command, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for folder, port in ("first", "8400"), ("second", "8500"):
        site = subprocess.Popen(["gridfold", "local", "--dir", folder, "--port", port, "--memory", "512m"],
                                text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        servers.append(site)
        assert site.stdout and any("Serving" in line for line in site.stdout), f"the {folder} site did not start"
    while not (listens(9092) and listens(1883)):
        assert all(server.poll() is None for server in servers), "a server has ended"
        time.sleep(0.2)


def wrong_examples() -> int:
    wrong = 0
    for language, code, shown in EXAMPLE.findall((HOME / "docs/recipes.md").read_text()):
        program = ["sh", "-ec"] if language == "sh" else [sys.executable, "-c"]
        done = subprocess.run([*program, code], capture_output=True, text=True, timeout=120)
        good = done.returncode == 0 and done.stdout == shown
        print("as shown:" if good else "WRONG:", code.splitlines()[0][:70])
        if not good:
            print(done.stdout, done.stderr)
            wrong += 1
    return wrong


def main() -> int:
    os.environ["PATH"] = f"{HOME / 'bin'}:{os.environ['PATH']}"
    servers: list[subprocess.Popen[str]] = []
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            start_servers(servers)
            return 1 if wrong_examples() else 0
        finally:
            for server in servers:
                server.terminate()
            for server in servers:
                server.wait()


sys.exit(main())
