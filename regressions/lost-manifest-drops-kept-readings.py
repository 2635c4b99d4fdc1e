"""The newest manifest is lost, or with --damaged cut short. The next backup must keep its objects.

A dataset was deleted in between. With --full, a retention drops its readings instead, and the lost backup was a full one.
In the control the manifest stays sound.
"""
import re
import sys
import time

from harness.backups import attempt, command, lone
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    node, repository = lone(1), new_folder()
    backup, full = ["backup", "--to", repository, "--keep=forever"], ["--full"] * ("--full" in sys.argv)
    earlier = int(time.time() - 5 * 86400) * 1000
    node.store("speed", readings(100, earlier))
    command(node, *backup)
    node.store("speed", readings(1000, earlier))
    command(node, *backup, *full)
    if full:
        node.retain("speed", 2)
    else:
        node.must("DELETE", "/v1/datasets/speed")
    if not CONTROL:
        manifest = repository / "manifests/00000002.json.gz"
        manifest.write_bytes(manifest.read_bytes()[:50])
        if "--damaged" not in sys.argv:
            manifest.unlink()
    command(node, *backup)
    series = re.findall(r"--series (\w+) restores them", attempt(node, "restore", repository, "--dry-run"))
    command(node, "restore", repository, "--dataset=speed", "--as=old", *(f"--series={one}" for one in series))
    found = count(node, "old")
    return found != 1100, f"{found} of 1100 readings are left, in {len(list(repository.rglob('*.rows')))} objects"


run(trial)
