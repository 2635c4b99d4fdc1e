"""A merge that finishes a restore must not put a source's corrections beside the wrong readings, also in a dataset that was whole.

A restore of two datasets into a new cluster breaks off, with only `heat` unfinished. The old cluster corrects `speed` and is backed
up. The restore is finished with --merge, and its advice is followed. In the control it is `speed` that is unfinished.
"""
import time

from harness.backups import attempt, command, lone
from harness.cluster import Node
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    source, target, repository = lone(), lone(2), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR

    def rows(value: int) -> str:
        return "".join(f"unit,{old + i},52.5,13.4,{value}\n" for i in range(100))

    def erase_and_lift(node: Node) -> None:
        command(node, "erase", "speed", "bad-unit", "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
        command(node, "erase", "speed", "bad-unit", "--lift")

    for dataset in ("speed", "heat"):
        source.store(dataset, rows(900) + f"other,{old - 5 * HOUR},52.5,13.4,50\n")
    command(source, "backup", "--to", repository)
    victim, away = sorted((repository / "readings" / ("speed" if CONTROL else "heat")).rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    command(target, "restore", repository, status=1)
    away.rename(victim)

    erase_and_lift(source)
    file = new_folder() / "corrected.csv"
    file.write_text("sensor,time,lat,lon,value\n" + rows(50))
    command(source, "import", "--dataset=speed", file)
    command(source, "backup", "--to", repository)
    said = attempt(target, "restore", repository, "--merge")
    if "bad-unit" in said and "Nothing more was restored" in said:
        erase_and_lift(target)
        said = attempt(target, "restore", repository, "--merge")
    reply = target.call("GET", f"/v1/datasets/speed/aggregate?from={old}&to={old + HOUR}")
    hour = reply.json()["windows"][0] if reply.status == 200 else {}
    return hour.get("count") != 100, (
        f"the hour gets {reply.status}, with count {hour.get('count')} and avg {hour.get('avg')}, where the backup has 100 readings"
        f" of 50. The merge said: {said[-400:]}")


run(trial)
