"""The backup that began to give --keep loses its manifest and the copy. The next, with no --keep, must ask before it drops readings.

In the control the manifest stays.
"""
import contextlib

from harness.archives import aged
from harness.backups import command, lone
from harness.trial import CONTROL, NoTrial, Verdict, new_folder, run


def trial() -> Verdict:
    node, repository = lone(1), new_folder()
    node.store("speed", aged(100, 10))
    command(node, "backup", "--to", repository, "--keep=forever")
    node.retain("speed", 2)
    for folder in () if CONTROL else ("manifests", "copies"):
        (repository / folder / "00000001.json.gz").unlink()
    with contextlib.suppress(NoTrial):
        command(node, "backup", "--to", repository)
    objects = len(list(repository.rglob("*.rows")))
    return objects == 0, f"nobody has agreed to a shorter keep, and the repository has {objects} objects"


run(trial)
