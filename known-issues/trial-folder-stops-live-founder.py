"""A lone founder whose ledger has lost nothing must keep running, even if it meets another node's folder from a trial.

The control's copy never ran in the trial.
"""
import signal
import time

from harness.histories import grown, start, trial_copies, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    a, b, _ = grown().start()
    write(a, 10)
    time.sleep(2)
    trial_a, trial_b = trial_copies(a, b)
    if not CONTROL:
        start(trial_a, trial_b)
        time.sleep(2)
        trial_a.stop(signal.SIGTERM)
        trial_b.stop(signal.SIGTERM)
    write(a, 30)

    # With the live seed the copy waits, and takes the name when the live node crashes.
    trial_b.seeds = [a]
    trial_b.start()
    require("the warning of two processes", lambda: "Two processes" in a.call("GET", "/v1/status").text, 40)
    b.stop()
    if until(lambda: not a.alive(), 28):
        return True, f"the live founder exited with {a.process.returncode}"
    return False, "the live founder still runs"


run(trial)
