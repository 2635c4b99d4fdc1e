"""Under `on_error=skip`, a row outside the token's area must be the only one left out. The control has none."""
from harness.cluster import HEADER, Cluster
from harness.customers import Secured
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    cluster = Cluster("a", memory="512m", founders=1)
    secured = Secured(cluster, {"berlin": "write --area 13,52,14,53"})
    rows = "car-1,1767600000000,52.5,13.4,50\n" + ("" if CONTROL else "car-2,1767600000000,0,0,50\n")
    status, reply = secured.client(cluster.nodes[0], "berlin").ask("POST", "/v1/datasets/speed/readings?on_error=skip", HEADER + rows,
                                                                   "text/csv")
    return status == 403, f"the write got {status} {reply[:200]!r}"


run(trial)
