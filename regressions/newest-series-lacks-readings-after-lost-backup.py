"""A backup loses its manifest and the copy, and the node goes back to folders from before that backup.

After a backup that gives up what was lost, a restore must give just what the cluster has.
In the control the manifest stays.
"""
from harness.archives import aged, held
from harness.backups import command, lone
from harness.histories import await_ready, start, start_on, stop_and_copy
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    node, repository = lone(1), new_folder()
    node.store("speed", aged(1000, 5))
    command(node, "backup", "--to", repository)
    copies = stop_and_copy(node)
    node.options = ["--stay-alone"]
    start(node)
    node.store("speed", aged(100, 3))
    command(node, "backup", "--to", repository)
    for folder in () if CONTROL else ("manifests", "copies"):
        (repository / folder / "00000002.json.gz").unlink()
    start_on(copies)
    await_ready(node)
    node.store("speed", aged(10, 1))
    if CONTROL:
        command(node, "backup", "--to", repository, status=1)
        repository = new_folder()
    command(node, "backup", "--to", repository, "--give-up", "--yes")
    saved = held(node, "speed")
    node.stop()
    new = lone(2)
    command(new, "restore", repository)
    found = held(new, "speed")
    return found != saved, f"the cluster had {saved} readings of speed, and a restore gives {found}"


run(trial)
