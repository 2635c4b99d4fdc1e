"""After a restore that could not finish, a query must be refused, or count all that the backup had.

In the control the restore finishes.
"""
from harness.backups import command, lone
from harness.histories import count, write
from harness.load import readings
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    repository, node = new_folder(), lone()
    node.store("x", readings(10))
    due = 10 + write(node, 1)
    command(node, "backup", "--to", repository)
    if not CONTROL:
        min(repository.rglob("*.rows")).unlink()
    command(node, "restore", repository, "--as=back", status=0 if CONTROL else 1)
    found = count(node, "back")
    return found not in (None, due), f"the backup had {due} readings, and the restored dataset answers with {found}"


run(trial)
