"""`cat` joins two rows where a file has no last line end. In some forms one is lost, and the other is changed.

The control's files end in a line end.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

USUAL = "columns=sensor,time,lat,lon,value"

# The options, and the rows of two files.
CASES = {
    "first": (USUAL, ["17,1709625601000,52.5,13.4,47.5"], ["18,1709625602000,52.6,13.5,12", "19,1709625603000,52.6,13.5,20"]),
    "days": (f"{USUAL}&tz=UTC&time_format=dd-MMM-yyyy",
             ["16,04-Mar-2024,52.5,13.4,30", "17,04-Mar-2024,52.5,13.4,47.5"], ["18,05-Mar-2024,52.6,13.5,12"]),
    "fractions": ("columns=time,lat,lon,value,sensor&time_unit=s",
                  ["1709625600.25,52.5,13.4,30,a", "1709625601.5,52.5,13.4,47.5,b"], ["1709625602.123456,52.6,13.5,12,c"]),
}


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("other", "17,1709625601000,52.5,13.4,47.5\n")
    lost = []
    for name, (options, *files) in CASES.items():
        joined = "".join("\n".join(rows) + "\n" * CONTROL for rows in files)
        reply = node.call("POST", f"/v1/datasets/{name}/readings?{options}", joined, kind="text/csv")
        if reply.status == 200 and reply.json()["accepted"] < sum(map(len, files)):
            lost.append(name)
    return bool(lost), f"these writes got 200 and lost a row: {lost}"


run(trial)
