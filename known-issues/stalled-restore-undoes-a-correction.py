"""A correction that is made while a restore is still running must stay, also if the restore's writes are held up meanwhile.

The restore's link to the cluster stalls for some seconds, at its first write. The correction goes by another link.
In the control the link does not stall, and the correction follows the restore.
"""
import contextlib
import socket
import threading
import time

from harness.backups import command, lone
from harness.cluster import PORT, address
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, cleanup, new_folder, run, spawn

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository, log = lone(), new_folder(), new_folder() / "restore.log"
    old = (int(time.time() * 1000) // HOUR - 100) * HOUR
    stalled, mended = threading.Event(), threading.Event()
    listener = cleanup.enter_context(socket.create_server((address(99), PORT)))

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if data.startswith(b"POST /v1/datasets/study/readings"):
                    stalled.set()
                    mended.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve() -> None:
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((node.host, PORT))
                for ends in (near, far), (far, near):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    def rows(value: int) -> str:
        return "".join(f"unit,{old + i},52.5,13.4,{value}\n" for i in range(100))

    threading.Thread(target=serve, daemon=True).start()
    node.store("speed", rows(900))
    command(node, "backup", "--to", repository)
    restore = spawn([GRIDFOLD, "restore", repository, "--as=study", f"--url=http://{address(99)}:{PORT}"], log)
    if not stalled.wait(60):
        raise NoTrial("the restore sent no write")
    if CONTROL:
        mended.set()
        restore.wait(60)
    command(node, "erase", "study", "bad-unit", "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
    command(node, "erase", "study", "bad-unit", "--lift")
    node.store("study", rows(50))
    mended.set()
    status = restore.wait(120)
    hour = node.must("GET", f"/v1/datasets/study/aggregate?from={old}&to={old + HOUR}").json()["windows"][0]
    return hour["count"] != 100, (
        f"the restore ended with {status}, and the hour has count {hour['count']} and avg {hour['avg']}, where 100 of 50 are due")


run(trial)
