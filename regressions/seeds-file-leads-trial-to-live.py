"""A trial on copies of folders must leave the live cluster alone, even if its founder has a former seed's address.

The control's founder has an address that no node ever had.
"""
import signal
import time

from harness.cluster import address
from harness.histories import await_ready, grown, start, trial_copies, write
from harness.trial import CONTROL, Verdict, run, until


def trial() -> Verdict:
    live = grown()
    a, b, c = live.nodes
    c.seeds = [b]
    live.start()
    write(a, 1)
    time.sleep(2)
    b.stop(signal.SIGTERM)
    former, b.host = b.host, address(50)
    start(b)
    await_ready(a, c)
    time.sleep(3)

    trial_a, trial_b, trial_c = trial_copies(a, b, c)
    if not CONTROL:
        trial_a.host = former
    start(trial_c, trial_b, trial_a)
    seen = until(lambda: [warning for warning in a.must("GET", "/v1/status").json()["warnings"] if "Two processes" in warning], 18)
    return bool(seen), f"the live cluster's warnings of two processes are {seen}"


run(trial)
