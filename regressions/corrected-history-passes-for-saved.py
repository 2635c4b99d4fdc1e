"""Old readings are corrected after one backup, and a retention drops them. The next, with --keep, must have them or exit with 1.

The control has one corrected reading fewer than it had wrong ones.
"""
import subprocess
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, require, run

HOUR = 3_600_000


def trial() -> Verdict:
    repository, node = new_folder(), lone()
    old = (int(time.time() * 1000) // HOUR - 60 * 24) * HOUR

    def rows(number: int, value: int) -> str:
        return "".join(f"unit,{old + i},52.5,13.4,{value}\n" for i in range(number))

    node.store("x", readings(10) + rows(100, 900))
    command(node, "backup", "--to", repository, "--keep=400d")
    command(node, "erase", "x", "bad-unit", "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
    command(node, "erase", "x", "bad-unit", "--lift")
    corrected = 99 if CONTROL else 100
    file = new_folder() / "corrected.csv"
    file.write_text("sensor,time,lat,lon,value\n" + rows(corrected, 50))
    command(node, "import", "--dataset=x", file)
    require("the corrections", lambda: count(node) == 10 + corrected, 10)
    node.retain("x", 30)
    require("the old readings to go", lambda: count(node) == 10, 60)
    status = subprocess.run([GRIDFOLD, "backup", "--to", repository, "--keep=400d", f"--url=http://{node.host}:{PORT}"],
                            stdin=subprocess.DEVNULL, capture_output=True).returncode
    command(node, "restore", repository, "--as=back")
    found = count(node, "back")
    return status == 0 and found != 10 + corrected, f"the backup exited with {status}, and has {found} of {10 + corrected} readings"


run(trial)
