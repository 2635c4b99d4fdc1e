"""With `--keep forever`, a reading that comes after one backup must be in the next, though it has expired by then.

In the control it does not expire.
"""
from harness.backups import command, lone
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, Verdict, new_folder, require, run


def trial() -> Verdict:
    repository, node = new_folder(), lone()
    node.must("PUT", f"/v1/datasets/x?retention={'1d' if CONTROL else '5s'}")
    command(node, "backup", "--to", repository, "--keep=forever")
    node.store("x", readings(10))
    require("the readings to expire", lambda: CONTROL or count(node) == 0, 60)
    command(node, "backup", "--to", repository, "--keep=forever")
    command(node, "restore", repository, "--as=back")
    found = count(node, "back")
    return found != 10, f"the backup has {found} of the 10 readings"


run(trial)
