"""Under the full load, restarting the nodes one by one must fail no query at a ready node.

It needs 20 quiet cores.
"""
import signal

from harness.outside import LoadedCluster
from harness.tools import verdict
from harness.trial import Verdict, run


def trial() -> Verdict:
    load = LoadedCluster(seed=260176035, seconds=240)
    for second, node in zip((60, 105, 150), load.nodes):
        load.wait_until(second)
        load.excuse(node)
        node.stop(signal.SIGTERM)
        load.start(node)
        if not load.await_ready(node, until=240):
            return verdict([load.finish(), [f"{node} was not ready when the load ended"]])
    return verdict([load.finish()])


run(trial, isolated=True)
