"""A trial runs on copies of three of five members' folders, at other addresses. Two of its folders then replace live ones.

The cluster must wait, or count the live readings. In the control the live folders stay.
"""
from harness.cluster import Cluster
from harness.histories import count, put_back, start, trial_copies, write
from harness.trial import CONTROL, Verdict, require, run, until


def trial() -> Verdict:
    cluster = Cluster("abcde", "512m")
    a, b, c, d, e = cluster.start()
    require("five members", lambda: len(cluster.in_ledger("member")) == 4 and cluster.healthy(), 90)
    due = write(a, 3)
    for node in cluster.nodes:
        node.stop()
    twins = trial_copies(a, b, c)
    for twin in twins:
        twin.options = ["--absent", "d,e"]
    start(*twins)
    write(twins[0], 5)
    for twin in twins:
        twin.stop()
    for node, twin in zip([] if CONTROL else [a, b], twins):
        put_back(node, twin.dir)
    for node in cluster.nodes:
        node.start()
    until(lambda: count(d), 20)
    counts = {count(node) for node in (d, e)}
    return bool(counts - {None, due}), f"{due} readings are due, and the two that the trial left out count {counts}"


run(trial)
