"""A restore cannot write its note. Its dataset is deleted and made again before any backup, and must get no old reading.

In the control the note is written.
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
    obstacle = repository / ("other" if CONTROL else "restores")
    obstacle.touch()
    command(new, "restore", repository)
    obstacle.unlink()
    command(new, "delete", "--yes", "x")
    due = write(new, 1)
    command(new, "backup", "--to", repository)
    command(new, "restore", repository, "--as=back")
    found = count(new, "back")
    return found != due, f"the dataset has {due} readings, and its restored backup {found}"


run(trial)
