"""A restore waits for a cluster that is away for some minutes, as 0.6.0's does.

The node is killed amid a restore of 30 datasets, and started again after 80 s. In the control it is started again after 10 s.
"""
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run, spawn

HOUR = 3_600_000
NAMES = [f"signal-{number:02}" for number in range(30)]


def trial() -> Verdict:
    source, target, repository, log = lone(), lone(2), new_folder(), new_folder() / "restore.log"
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR
    for name in NAMES:
        source.store(name, "".join(f"car-{i},{old + i % 10 * HOUR},52.5,13.4,1\n" for i in range(100)))
    command(source, "backup", "--to", repository)
    source.stop()
    restore = spawn([GRIDFOLD, "restore", repository, f"--url=http://{target.host}:{PORT}"], log)
    while not target.metric("http_rows_accepted_total") and restore.poll() is None:
        time.sleep(0.002)
    target.stop()
    time.sleep(2)
    if restore.poll() is not None:
        raise NoTrial("the restore was not caught")
    time.sleep(8 if CONTROL else 78)
    target.start()
    status = restore.wait(200)
    whole = [count(target, name) for name in NAMES].count(100) if status == 0 else 0
    return whole != len(NAMES), f"the restore exited with {status}, and {whole} datasets are whole: {log.read_text()[-400:]}"


run(trial)
