"""A broken restore must still be finished with --merge after a --rewrite has removed the backup's oldest object.

One unit has sent readings with a wrong date. A restore breaks off, those readings are erased and the repository is rewritten.
In the control that backup rewrites nothing.
"""
import time

from harness.backups import attempt, command, lone
from harness.histories import count
from harness.trial import CONTROL, Verdict, new_folder, run

HOUR = 3_600_000


def trial() -> Verdict:
    node, repository = lone(), new_folder()
    now = int(time.time() * 1000)
    node.store("speed", "".join(f"bad,{now - 900 * HOUR + i},52.5,13.4,1\n" for i in range(10)))
    node.store("speed", "".join(f"s{i},{now - (2 + i % 3) * HOUR},52.5,13.4,50\n" for i in range(300)))
    command(node, "backup", "--to", repository)
    victims, away = sorted(repository.rglob("*.rows"))[:2], new_folder()
    for victim in victims:
        victim.rename(away / victim.name)
    restore = ["restore", repository, "--dataset=speed", "--as=study"]
    command(node, *restore, status=1)
    for victim in victims:
        (away / victim.name).rename(victim)

    command(node, "erase", "speed", "bad-unit", "--sensor=bad", f"--to={now}", "--yes", "--wait")
    command(node, "backup", "--to", repository, *([] if CONTROL else ["--rewrite"]))
    said = [attempt(node, *restore, "--merge"), attempt(node, *restore, "--merge", "--backup=1")]
    return count(node, "study") != 300, f"after two merges a query counts {count(node, 'study')} of 300. They said: {said}"


run(trial)
