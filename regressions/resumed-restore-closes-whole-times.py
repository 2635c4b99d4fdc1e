"""Times that a restore has called whole must stay open when it is run again with --merge, though that run fails.

In the control its --from is a whole hour.
"""
import time

from harness.backups import command, hours_backed_up, lone
from harness.trial import CONTROL, NoTrial, Verdict, new_folder, run


def trial() -> Verdict:
    old, new = lone(1), lone(2)
    repository = hours_backed_up(old)
    old.stop()
    hour = int(time.time()) // 3600
    start = f"--from={(hour - 24) * 3_600_000 + (0 if CONTROL else 900_000)}"
    recent = f"/v1/datasets/speed/aggregate?from={(hour - 5) * 3_600_000}"
    sorted(repository.rglob("*.rows"))[-10].unlink()
    command(new, "restore", repository, start, status=1)
    if (due := new.call("GET", recent)).status != 200:
        raise NoTrial("the last hours were not loaded")
    (repository / "readings").rename(new_folder() / "away")
    command(new, "restore", repository, start, "--merge", status=1)
    found = new.call("GET", recent)
    same = found.status == 200 and found.json()["windows"] == due.json()["windows"]
    return not same, f"a query of the last hours now gets {found.status}"


run(trial)
