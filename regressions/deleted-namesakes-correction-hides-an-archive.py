"""A correction in a later dataset of the same name must not keep a deleted dataset's archive from being restored.

The timer's backup runs between the erasure and its lifting. The later dataset is then deleted, to make way for the restore.
In the control that backup runs after the lifting.
"""
import time

from harness.backups import attempt, command, lone
from harness.histories import count
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR
    backup = ["backup", "--to", repository, "--keep=400d"]
    node.store("speed", "".join(f"s{i},{old + i},52.5,13.4,50\n" for i in range(1000)))
    command(node, *backup)
    node.must("DELETE", "/v1/datasets/speed")
    node.store("speed", "".join(f"test,{old + i},52.5,13.4,900\n" for i in range(10)))
    command(node, "erase", "speed", "fix", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
    if not CONTROL:
        command(node, *backup)
    command(node, "erase", "speed", "fix", "--lift")
    if CONTROL:
        command(node, *backup)
    node.must("DELETE", "/v1/datasets/speed")
    said = attempt(node, "restore", repository, "--backup=1")
    first = count(node, "speed")
    # The restore's advice is to lift the erasure and to back up once more.
    lifted = attempt(node, "erase", "speed", "fix", "--wait") and attempt(node, "erase", "speed", "fix", "--lift")
    command(node, *backup)
    again = attempt(node, "restore", repository, "--backup=1", "--as=second")
    return count(node, "second") != 1000, (
        f"the restore gives {first} of 1000 readings, and {count(node, 'second')} after its advice was followed."
        f" It said: {said} Lifting said: {lifted} Then: {again}")


run(trial)
