"""The backup that began to give --keep loses its manifest and the copy. The next, with no --keep, must ask before it drops readings.

In the control the manifest stays.
"""
from harness.archives import aged
from harness.backups import attempt, command, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    node, repository = lone(1), new_folder()
    node.store("speed", aged(100, 10))
    command(node, "backup", "--to", repository)
    command(node, "backup", "--to", repository, "--keep=forever")
    node.retain("speed", 2)
    for folder in () if CONTROL else ("manifests", "copies"):
        (repository / folder / "00000002.json.gz").unlink()
    said = attempt(node, "backup", "--to", repository, "--give-up")
    objects = len(list(repository.rglob("*.rows")))
    saved = (repository / "manifests/00000003.json.gz").exists()
    return "--keep is not given" not in said or saved or objects == 0, f"{objects} objects are left, and the backup said: {said}"


run(trial)
