"""A test cluster backs up once to production's repository. A restore of production's next backup must lack its readings.

In the control the test cluster has a repository of its own.
"""
from harness.backups import attempt, command, lone
from harness.histories import count, write
from harness.trial import CONTROL, Verdict, new_folder, run


def trial() -> Verdict:
    repository, production, staging = new_folder(), lone(1), lone(2)
    due = write(production, 10)
    command(production, "backup", "--to", repository)
    write(staging, 3)
    said = attempt(staging, "backup", "--to", new_folder() if CONTROL else repository)
    staging.stop()
    command(production, "backup", "--to", repository)
    production.stop()
    new = lone(3)
    command(new, "restore", repository)
    return count(new) != due, f"the restore gave {count(new)} readings for {due}. The stray backup said: {said}"


run(trial)
