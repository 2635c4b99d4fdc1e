"""A later backup that has fetched a damaged object again must finish the restore that this object broke.

The oldest object is lost, so a restore exits with 1. The timer's backup fetches its hour again, the object is given up, and
the restore is repeated with --merge. In the control the lost object is the second oldest.
"""
import time

from harness.backups import attempt, command, lone
from harness.histories import count
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    now = int(time.time() * 1000)
    node.store("speed", "".join(f"s{i},{now - (2 + i % 3) * HOUR},52.5,13.4,50\n" for i in range(300)))
    command(node, "backup", "--to", repository)
    sorted(repository.rglob("*.rows"))[1 if CONTROL else 0].unlink()
    restore = ["restore", repository, "--dataset=speed", "--as=study"]
    command(node, *restore, status=1)

    node.store("speed", f"later,{now},52.5,13.4,50\n")
    command(node, "backup", "--to", repository, status=1)
    command(node, "backup", "--to", repository, "--give-up", "--yes")
    command(node, "restore", repository, "--dataset=speed", "--as=fresh")
    said = attempt(node, *restore, "--merge")
    return count(node, "study") != 301, (
        f"a new restore counts {count(node, 'fresh')} of 301, and the finished one {count(node, 'study')}. The merge said: {said}")


run(trial)
