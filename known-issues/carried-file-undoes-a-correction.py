"""A correction must stay, though a backup file has carried its unfinished restore to a new cluster.

A deleted dataset's restore breaks off, a whole hour is corrected, and a file is saved. A new cluster restores that file, and
finishes from the repository as it is told to. In the control the first cluster finishes.
"""
import time

from harness.backups import attempt, command, lone
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository, file = lone(), new_folder(), new_folder() / "amid.backup"
    wrong = (int(time.time() * 1000) // HOUR - 30) * HOUR

    def rows(start: int, value: int) -> str:
        return "".join(f"unit,{start + i},52.5,13.4,{value}\n" for i in range(100))

    node.store("speed", rows(wrong, 900) + rows(wrong - 5 * HOUR, 900))
    command(node, "backup", "--to", repository)
    node.must("DELETE", "/v1/datasets/speed")
    victim, away = sorted(repository.rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    command(node, "restore", repository, status=1)
    away.rename(victim)

    command(node, "erase", "speed", "bad-unit", "--sensor=unit", f"--from={wrong}", f"--to={wrong + HOUR}", "--yes", "--wait")
    command(node, "erase", "speed", "bad-unit", "--lift")
    corrected = new_folder() / "corrected.csv"
    corrected.write_text("sensor,time,lat,lon,value\n" + rows(wrong, 50))
    command(node, "import", "--dataset=speed", corrected)
    command(node, "backup", file)

    if not CONTROL:
        node.stop()
        node = lone(2)
        command(node, "restore", file, status=1)
    said = attempt(node, "restore", repository, "--merge")
    reply = node.call("GET", f"/v1/datasets/speed/aggregate?from={wrong}&to={wrong + HOUR}")
    hour = reply.json()["windows"][0] if reply.status == 200 else {}
    return hour.get("count") != 100, (
        f"the corrected hour gets {reply.status}, with count {hour.get('count')}, where 100 is due. The merge said: {said[-300:]}")


run(trial)
