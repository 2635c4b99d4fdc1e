"""A restore must refuse the times that it has yet to load, though an earlier run of it was given up.

The first run fails, and its rest is given up. The second fails too. In the control the first is never made.
With --plain the dataset keeps its name.
"""
import sys

from harness.backups import command, hours_backed_up, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    old = lone(1)
    repository = hours_backed_up(old)
    old.stop()
    new = lone(2)
    name, options = ("speed", []) if "--plain" in sys.argv else ("copy", ["--as=copy"])
    (repository / "readings").rename(new_folder() / "away")
    new.must("PUT", f"/v1/datasets/{name}")
    if not CONTROL:
        command(new, "restore", repository, *options, "--merge", status=1)
        new.must("DELETE", f"/v1/datasets/{name}/restore")
    command(new, "restore", repository, *options, "--merge", status=1)
    reply = new.query(name)
    return reply.status == 200, f"48,000 readings are yet to load, and a query gets {reply.status} {reply.text[:200]}"


run(trial)
