"""Finishing a restore must not bring back readings that were corrected meanwhile, by an erasure that the repository knows.

A dataset is deleted by mistake, and its restore breaks off with only the oldest hour left. A newer hour is corrected as the manual
says, the timer's backup runs, and the restore is finished with --merge. In the control the correction follows the merge.
"""
import time

from harness.backups import attempt, command, lone
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    old = (int(time.time() * 1000) // HOUR - 30) * HOUR

    def rows(value: int) -> str:
        return "".join(f"unit,{old + i},52.5,13.4,{value}\n" for i in range(100))

    def correct() -> None:
        command(node, "erase", "speed", "bad-unit", "--sensor=unit", f"--from={old}", f"--to={old + HOUR}", "--yes", "--wait")
        command(node, "erase", "speed", "bad-unit", "--lift")
        file = new_folder() / "corrected.csv"
        file.write_text("sensor,time,lat,lon,value\n" + rows(50))
        command(node, "import", "--dataset=speed", file)

    node.store("speed", rows(900) + f"other,{old - 5 * HOUR},52.5,13.4,50\n")
    command(node, "backup", "--to", repository)
    node.must("DELETE", "/v1/datasets/speed")
    victim, away = sorted(repository.rglob("*.rows"))[0], new_folder() / "away"
    victim.rename(away)
    command(node, "restore", repository, "--backup=1", status=1)
    away.rename(victim)

    if not CONTROL:
        correct()
    command(node, "backup", "--to", repository)
    said = attempt(node, "restore", repository, "--backup=1", "--merge")
    if CONTROL:
        correct()
    hour = node.must("GET", f"/v1/datasets/speed/aggregate?from={old}&to={old + HOUR}").json()["windows"][0]
    return hour["count"] != 100, (
        f"the corrected hour has count {hour['count']} and avg {hour['avg']}, where 100 and 50 are due. The merge said: {said[-300:]}")


run(trial)
