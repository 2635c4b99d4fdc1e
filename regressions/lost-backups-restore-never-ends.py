"""A restore breaks off, and its backup's manifest and copy are lost. A restore of a later backup must finish it.

In the control the manifest stays.
"""
from harness.archives import aged
from harness.backups import command, lone
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    old, new, repository = lone(1), lone(2), new_folder()
    for count, days in (100, 5), (1000, 4):
        old.store("speed", aged(count, days))
        command(old, "backup", "--to", repository)
    (repository / "readings").rename(repository / "away")
    command(new, "restore", repository, status=1)
    (repository / "away").rename(repository / "readings")
    for folder in () if CONTROL else ("manifests", "copies"):
        (repository / folder / "00000002.json.gz").unlink()
    command(old, "backup", "--to", repository, "--give-up", "--yes")
    command(new, "restore", repository, "--merge")
    reply = new.query("speed")
    return reply.status != 200, f"the restore has exited with 0, and a query gets {reply.status} {reply.text[:150]}"


run(trial)
