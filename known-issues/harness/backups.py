"""An operator's steps around a repository, with a lone node."""
import subprocess

from harness.cluster import PORT, Cluster, Node, address
from harness.trial import GRIDFOLD, NoTrial


def lone(number: int = 1) -> Node:
    """Starts a new cluster. Each needs a number of its own."""
    cluster = Cluster("a", "512m", founders=1)
    cluster.nodes[0].host = address(number)
    return cluster.start()[0]


def command(node: Node, *words: object, status: int = 0) -> None:
    done = subprocess.run([GRIDFOLD, *map(str, words), f"--url=http://{node.host}:{PORT}"],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode != status:
        raise NoTrial(f"{words[0]} exited with {done.returncode}: {done.stderr}")
