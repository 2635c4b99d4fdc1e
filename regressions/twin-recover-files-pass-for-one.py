"""Two clusters' files of `recover` have one cut and one size. A merge of the second must refuse the times that it has yet to load.

It breaks off at its first write. In the control the second file has one more reading.
"""
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness.backups import command, lone
from harness.cluster import PORT, address
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run

EARLIER = int(time.time() - 5 * 86400) * 1000


def carry(source: socket.socket, sink: socket.socket) -> None:
    while data := source.recv(65536):
        if data.startswith(b"POST /v1/datasets/speed/readings"):
            source.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
            return
        sink.sendall(data)


def refuse_writes(listener: socket.socket, host: str) -> None:
    while True:
        client, node = listener.accept()[0], socket.create_connection((host, PORT))
        for pair in (client, node), (node, client):
            threading.Thread(target=carry, args=pair, daemon=True).start()


def recovered(site: int, count: int) -> Path:
    node, file = lone(site), new_folder() / "file"
    node.store("speed", "".join(f"site{site}-{i},{EARLIER + i},52.5,13.4,{site}\n" for i in range(count)))
    node.stop(signal.SIGTERM)
    subprocess.run([GRIDFOLD, "recover", node.dir, "--output", file, "--yes"])
    print(file.stat().st_size, "bytes")
    return file


def trial() -> Verdict:
    first, second, new = recovered(1, 100), recovered(2, 100 + CONTROL), lone(3)
    command(new, "restore", first)
    threading.Thread(target=refuse_writes, args=(socket.create_server((address(9), PORT)), new.host), daemon=True).start()
    if subprocess.run([GRIDFOLD, "restore", second, "--merge", f"--url=http://{address(9)}:{PORT}"]).returncode != 1:
        raise NoTrial("the restore did not break off")
    reply = new.query("speed")
    return reply.status == 200, f"the second file is yet to load, and a query gets {reply.status} {reply.text[:100]}"


run(trial)
