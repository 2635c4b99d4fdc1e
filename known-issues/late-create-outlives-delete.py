"""An admin command that got 503 must not take effect after a later one. One that is refused leaves no entry to void it.

What one member sends is 7 s late. A creation through that member gets 503, and a deletion through the
leader then gets 404. In the control the later command is one that gets 200.
"""
import time

from harness.cluster import Cluster
from harness.links import Links
from harness.trial import CONTROL, NoTrial, Verdict, run, until


def trial() -> Verdict:
    cluster = Cluster(memory="512m")
    links = Links(cluster)
    cluster.start()[0].must("PUT", "/v1/datasets/other")
    time.sleep(3)
    [leader], [member, _] = cluster.in_ledger("leader"), cluster.in_ledger("member")
    seen = {"Gridfold-Admin-Cut": leader.must("GET", "/v1/datasets").headers["gridfold-admin-cut"]}
    # The third node confirms the command's cut first. If it went on hearing the member, it would be given the lead.
    sent = time.monotonic() + 0.3
    links.delay = lambda sender, receiver: 7 if sender == member and (receiver == leader or time.monotonic() > sent) else 0
    creation = member.call("PUT", "/v1/datasets/trial", headers=seen).status
    deletion = leader.call("DELETE", f"/v1/datasets/{'other' if CONTROL else 'trial'}", headers=seen).status
    if (creation, deletion) != (503, 200 if CONTROL else 404):
        raise NoTrial(f"the creation got {creation}, and the deletion {deletion}")
    exists = until(lambda: any(each["name"] == "trial" for each in leader.must("GET", "/v1/datasets").json()["datasets"]), 8)
    return exists, f"the creation got 503, a deletion then got {deletion}, and the dataset {'appeared' if exists else 'stayed absent'}"


run(trial)
