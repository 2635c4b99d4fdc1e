"""Times that a restore with --as has opened must stay open when it is run again, though a backup came in between.

That backup adds only a reading of the present, and the copy is of the day before. The control makes no such backup.
"""
import time

from harness.backups import command, hours_backed_up, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    node, now = lone(), int(time.time() * 1000)
    repository = hours_backed_up(node)
    restore = ["restore", repository, "--dataset=speed", f"--to={now - 86_400_000}", "--as=copy"]
    command(node, *restore)
    node.store("speed", f"live,{now},52.5,13.4,1\n")
    if not CONTROL:
        command(node, "backup", "--to", repository)
    (repository / "readings").rename(new_folder() / "away")
    command(node, *restore, "--merge", status=1)
    status = node.query("copy").status
    return status != 200, f"a query of the whole copy now gets {status}"


run(trial)
