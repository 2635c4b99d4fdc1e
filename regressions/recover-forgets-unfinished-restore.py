"""A dataset whose restore is unfinished must still refuse the missing times after `recover`, and a restore of its file.

With --forks, `recover` also gets a folder of another fork. The control saves the dataset with `backup` instead.
"""
import subprocess
import sys
import time

from harness.backups import attempt, command, lone
from harness.histories import count, put_back, start, stop_and_copy, write
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run


def trial() -> Verdict:
    repository, source = new_folder(), lone()
    source.store("x", readings(10))
    due = 10 + write(source, 1)
    command(source, "backup", "--to", repository)
    source.stop()
    min(repository.rglob("*.rows")).unlink()

    node = lone(2)
    due += write(node, 5)
    older = stop_and_copy(node)[node]
    start(node)
    command(node, "restore", repository, "--merge", status=1)
    if node.query("x").status != 503:
        raise NoTrial("the restore left no mark")
    file, status = new_folder() / "saved.backup", 0
    if CONTROL:
        command(node, "backup", file)
    else:
        time.sleep(2)
        folders = [stop_and_copy(node)[node]]
        if "--forks" in sys.argv:
            put_back(node, older)
            start(node)
            due += write(node, 40)
            folders.append(stop_and_copy(node)[node])
        status = subprocess.run([GRIDFOLD, "recover", *folders, "--output", file, "--yes"]).returncode
    fresh = lone(3)
    said = attempt(fresh, "restore", file)
    if "Restored " not in said:
        raise NoTrial(f"the file was not restored: {said}")
    found = count(fresh, "x")
    return found not in (None, due), f"{due} readings are due; saving exited with {status}, and the restored dataset answers with {found}"


run(trial)
