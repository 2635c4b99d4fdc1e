"""An earlier backup is restored, and that dataset is deleted. The later readings were never restored, and must stay.

The control restores only a day.
"""
from harness.archives import aged, saved_after_a_week
from harness.backups import command, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    repository, old, node = new_folder(), lone(1), lone(2)
    for rows in aged(10, days=3) + aged(10, days=0.5), aged(5000, days=0.1):
        old.store("speed", rows)
        command(old, "backup", "--to", repository)
    old.stop()
    command(node, "restore", repository, "--backup=1", *["--from=now-1d"] * CONTROL)
    command(node, "delete", "--yes", "speed")
    found = saved_after_a_week(node, repository)
    return found < 5000, f"{found} readings are left, though 5,000 were never restored"


run(trial)
