"""A restored dataset is deleted and made again before any backup, and must get no old reading.

In the control the new cluster does not try the lost one's repository first.
"""
from harness.backups import command, lone
from harness.histories import count, write
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    repository, old = new_folder(), lone(1)
    write(old, 5)
    command(old, "backup", "--to", repository)
    old.stop()
    new = lone(2)
    command(new, "restore", repository)
    command(new, "delete", "--yes", "x")
    due = write(new, 1)
    if not CONTROL:
        command(new, "backup", "--to", repository, status=1)
    command(new, "backup", "--to", own := new_folder())
    command(new, "restore", own, "--as=back")
    found = count(new, "back")
    return found != due, f"the dataset has {due} readings, and its restored backup {found}"


run(trial)
