"""Under the full load, upgrading the nodes one by one must fail no query at a ready node.

Give the older release's bin/gridfold as --from=PATH, or else it is a rolling restart. It needs 20 quiet cores.
"""
import signal

from harness.outside import OPTIONS, LoadedCluster
from harness.tools import verdict
from harness.trial import GRIDFOLD, Verdict, run


def trial() -> Verdict:
    load = LoadedCluster(seed=260176035, seconds=240, launcher=OPTIONS.get("--from", GRIDFOLD))
    for second, node in zip((60, 105, 150), load.nodes):
        load.wait_until(second)
        load.excuse(node)
        node.stop(signal.SIGTERM)
        node.launcher = GRIDFOLD
        load.start(node)
        if not load.await_ready(node, until=240):
            return verdict([load.finish(), [f"{node} was not ready when the load ended"]])
    return verdict([load.finish()])


run(trial, isolated=True)
