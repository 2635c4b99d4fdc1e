"""Two backups run at once, and the slower exits with 1. The other's manifest and copy are then lost, and its readings must stay.

In the control only one backup runs.
"""
import socket
import threading

from harness.archives import aged, held
from harness.backups import command, lone
from harness.cluster import PORT, address
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run, spawn

asked, go = threading.Event(), threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    while data := source.recv(65536):
        if data.startswith(b"GET /v1/backup"):
            asked.set()
            go.wait()
        sink.sendall(data)
    sink.shutdown(socket.SHUT_WR)


def slow_link(listener: socket.socket, host: str) -> None:
    while True:
        client, node = listener.accept()[0], socket.create_connection((host, PORT))
        for pair in (client, node), (node, client):
            threading.Thread(target=carry, args=pair, daemon=True).start()


def trial() -> Verdict:
    node, repository, log = lone(1), new_folder(), new_folder() / "log"
    node.store("speed", aged(100, 5))
    command(node, "backup", "--to", repository)
    node.store("speed", aged(1000, 4))
    if not CONTROL:
        threading.Thread(target=slow_link, args=(socket.create_server((address(9), PORT)), node.host), daemon=True).start()
        slower = spawn([GRIDFOLD, "backup", "--to", repository, f"--url=http://{address(9)}:{PORT}"], log)
        asked.wait(60)
    command(node, "backup", "--to", repository)
    go.set()
    if not CONTROL and (slower.wait() != 1 or "another run" not in log.read_text()):
        raise NoTrial(log.read_text())
    node.stop()
    for folder in "manifests", "copies":
        (repository / folder / "00000002.json.gz").unlink()
    new = lone(2)
    command(new, "backup", "--to", repository, status=1)
    objects = len(list(repository.rglob("*.rows")))
    command(new, "restore", repository, "--salvage")
    found = held(new, "speed")
    return found != 1100, f"{found} of 1100 readings are left, in {objects} objects"


run(trial)
