"""With `--keep forever`, a reading that comes after one backup must be in the next, or that must exit with 1 and say so.

In the control it does not expire.
"""
from harness.backups import attempt, command, lone
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, Verdict, new_folder, require, run


def trial() -> Verdict:
    repository, node = new_folder(), lone()
    node.must("PUT", f"/v1/datasets/x?retention={'1d' if CONTROL else '5s'}")
    command(node, "backup", "--to", repository, "--keep=forever")
    node.store("x", readings(10))
    require("the readings to expire", lambda: CONTROL or count(node) == 0, 60)
    said = attempt(node, "backup", "--to", repository, "--keep=forever")
    command(node, "restore", repository, "--as=back")
    found = count(node, "back")
    return (found != 10) != ("Back up more often" in said), f"the backup has {found} of the 10 readings, and said: {said}"


run(trial)
