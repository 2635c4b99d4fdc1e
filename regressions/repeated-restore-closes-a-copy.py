"""Times that a restore with --as has opened must stay open when it is run again, though that run fails.

The control has no --as.
"""
from harness.backups import command, hours_backed_up, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    old = lone(1)
    repository = hours_backed_up(old)
    old.stop()
    new, options = lone(2), [] if CONTROL else ["--as=copy"]
    command(new, "restore", repository, *options)
    (repository / "readings").rename(new_folder() / "away")
    command(new, "restore", repository, *options, "--merge", status=1)
    status = new.query("speed" if CONTROL else "copy").status
    return status != 200, f"a query of the whole dataset now gets {status}"


run(trial)
