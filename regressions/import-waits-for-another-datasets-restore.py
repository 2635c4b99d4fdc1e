"""An import into a dataset with no tags must not wait for another dataset's unfinished restore.

In the control that restore finishes.
"""
import time

from harness.backups import command, hours_backed_up, lone
from harness.cluster import PORT
from harness.histories import count
from harness.tags import declare
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run, spawn, until


def trial() -> Verdict:
    node, folder = lone(1), new_folder()
    declare(node, "speed")
    repository = hours_backed_up(node)
    for one in [] if CONTROL else sorted(repository.rglob("*.rows"))[:-3]:
        one.unlink()
    command(node, "restore", repository, "--dataset=speed", "--as=study", status=0 if CONTROL else 1)
    when = time.strftime("%Y-%m-%dT%H:30:00.000Z", time.gmtime(time.time() - 9 * 3600))
    (folder / "own.csv").write_text(f"sensor,time,lat,lon,value,heading\nz,{when},48.5,11.4,1,5\n")
    process = spawn([GRIDFOLD, "import", "--dataset=plain", "--drop-tags", folder / "own.csv", f"--url=http://{node.host}:{PORT}"],
                    folder / "log")
    until(lambda: process.poll() is not None, 30)
    return count(node, "plain") != 1, f"the import's status is {process.poll()}: {(folder / 'log').read_text()[:100].strip()}"


run(trial)
