"""Under the full load, a partition and power losses of one node, of a second and of all must fail no query at a ready node.

A cut-off node must refuse within 5 s, and a restarted pair serve within 30 s. It needs 20 quiet cores.
"""
from harness.outside import LoadedCluster
from harness.tools import verdict
from harness.trial import Verdict, require, run


def trial() -> Verdict:
    load = LoadedCluster(seed=331, seconds=310)
    load.wait_until(38)
    [first] = load.cluster.in_ledger("leader")
    second, third = (node for node in load.nodes if node != first)
    load.wait_until(39)
    load.cut_off(first, until=54)
    load.await_ready(first, until=89)

    load.wait_until(89)
    load.cut_power(first)
    load.wait_until(126)
    load.excuse(third)
    load.cut_power(second)
    load.wait_until(128)
    load.start(second)
    require("the third to miss the second", lambda: not third.ready(), 5)
    load.await_ready(second, third, until=158)
    load.owe(second, third)
    load.wait_until(174)
    load.start(first)
    returned = load.await_ready(first, until=244)

    load.wait_until(244)
    load.cut_power(*load.nodes)
    load.wait_until(247)
    load.start(*load.nodes)
    restarted = load.await_ready(*load.nodes, until=310)
    return verdict([load.finish(), ["a node that had been away was not ready after 70 s"] * (not returned),
                    ["a node was not ready a minute after the power loss of all"] * (not restarted)])


run(trial, isolated=True)
