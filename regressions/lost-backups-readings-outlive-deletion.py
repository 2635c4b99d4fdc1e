"""A cluster is lost with its newest manifest and the copy. The new one restores and backs up, to a place of its own.

It deletes the dataset and makes it again, and a plain restore must give that no old reading. In the control the manifest stays.
"""
from harness.archives import aged, held
from harness.backups import command, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    old, repository = lone(1), new_folder()
    for count, days in (100, 5), (1000, 4):
        old.store("speed", aged(count, days))
        command(old, "backup", "--to", repository)
    old.stop()
    for folder in () if CONTROL else ("manifests", "copies"):
        (repository / folder / "00000002.json.gz").unlink()
    new = lone(2)
    command(new, "restore", repository, "--backup=1")
    command(new, "backup", "--to", repository, "--give-up", "--yes", status=1)
    repository = new_folder()
    command(new, "backup", "--to", repository)
    new.must("DELETE", "/v1/datasets/speed")
    new.store("speed", aged(10, 1))
    command(new, "backup", "--to", repository)
    new.stop()
    last = lone(3)
    command(last, "restore", repository)
    found = held(last, "speed")
    return found != 10, f"the cluster had 10 readings of speed, and a restore of its backup gives {found}"


run(trial)
