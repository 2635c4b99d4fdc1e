"""A restore of a backup that was made amid another restore must keep the corrections that this backup has.

A dataset is deleted by mistake, and its restore breaks off with only the oldest hour left. A newer hour is corrected as the manual
says, and the timer's backup runs. The cluster is lost. A new one restores that backup, and finishes with --backup=1 --merge, as
it is told to. With --closed the oldest hour is corrected, and a plain --merge finishes.
In the control the first cluster is not lost, and runs that merge itself.
"""
import sys
import time

from harness.backups import attempt, command, lone
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000
CLOSED = "--closed" in sys.argv


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    newer = (int(time.time() * 1000) // HOUR - 30) * HOUR
    oldest = newer - 5 * HOUR
    wrong = oldest if CLOSED else newer

    def rows(start: int, value: int) -> str:
        return "".join(f"unit,{start + i},52.5,13.4,{value}\n" for i in range(100))

    node.store("speed", rows(newer, 900) + rows(oldest, 900))
    command(node, "backup", "--to", repository)
    node.must("DELETE", "/v1/datasets/speed")
    victim, away = sorted(repository.rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    command(node, "restore", repository, status=1)
    away.rename(victim)

    command(node, "erase", "speed", "bad-unit", "--sensor=unit", f"--from={wrong}", f"--to={wrong + HOUR}", "--yes", "--wait")
    command(node, "erase", "speed", "bad-unit", "--lift")
    file = new_folder() / "corrected.csv"
    file.write_text("sensor,time,lat,lon,value\n" + rows(wrong, 50))
    command(node, "import", "--dataset=speed", file)
    command(node, "backup", "--to", repository)

    if not CONTROL:
        node.stop()
        node = lone(2)
        command(node, "restore", repository, status=1)
    said = attempt(node, "restore", repository, "--merge", *([] if CLOSED else ["--backup=1"]))
    reply = node.call("GET", f"/v1/datasets/speed/aggregate?from={wrong}&to={wrong + HOUR}")
    hour = reply.json()["windows"][0] if reply.status == 200 else {}
    return hour.get("count") not in (None, 100), (
        f"the corrected hour gets {reply.status}, with count {hour.get('count')} and avg {hour.get('avg')}, where 100 and 50 are due."
        f" The merge said: {said[-300:]}")


run(trial)
