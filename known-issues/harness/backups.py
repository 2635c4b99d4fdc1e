"""An operator's steps around a repository, with a lone node."""
import subprocess
import time
from pathlib import Path

from harness.cluster import PORT, Cluster, Node, address
from harness.trial import GRIDFOLD, NoTrial, new_folder


def lone(number: int = 1) -> Node:
    """Starts a new cluster. Each needs a number of its own."""
    cluster = Cluster("a", "512m", founders=1)
    cluster.nodes[0].host = address(number)
    return cluster.start()[0]


def attempt(node: Node, *words: object) -> str:
    """Gives all that a command has said, whatever its status."""
    done = subprocess.run([GRIDFOLD, *map(str, words), f"--url=http://{node.host}:{PORT}"],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True)
    return " ".join((done.stdout + done.stderr).split())


def command(node: Node, *words: object, status: int = 0) -> None:
    done = subprocess.run([GRIDFOLD, *map(str, words), f"--url=http://{node.host}:{PORT}"],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode != status:
        raise NoTrial(f"{words[0]} exited with {done.returncode}: {done.stderr}")


def hours_backed_up(node: Node) -> Path:
    """Gives a repository with 48,000 readings of `speed`, one every 3.6 s of the last two days."""
    repository, now = new_folder(), int(time.time() * 1000)
    node.store("speed", "".join(f"s{i},{now - 3600 * i},52.5,13.4,1\n" for i in range(48_000)))
    command(node, "backup", "--to", repository)
    return repository
