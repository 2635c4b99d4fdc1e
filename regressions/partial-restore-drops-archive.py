"""After a loss only the newest readings are restored, and that dataset is deleted. The repository must keep the older ones.

In the control they are restored under another name.
"""
from harness.backups import command, lone
from harness.histories import count, write
from harness.trial import CONTROL, NoTrial, Verdict, new_folder, run


def trial() -> Verdict:
    repository, old = new_folder(), lone(1)
    due = write(old, 5) + 1
    old.store("x", "late,2024-06-01T08:00:00Z,52.5,13.4,1\n")
    command(old, "backup", "--to", repository)
    old.stop()
    new, name = lone(2), "recent" if CONTROL else "x"
    command(new, "restore", repository, "--from=2024-05-01T00:00:00Z", *[f"--as={name}"] * CONTROL)
    command(new, "delete", "--yes", name)
    command(new, "backup", "--to", repository, status=1)
    try:
        command(new, "restore", repository, "--dataset=x", "--as=study")
    except NoTrial as refusal:
        return True, " ".join(str(refusal).split())
    found = count(new, "study")
    return found != due, f"the repository restores {found} of {due} readings"


run(trial)
