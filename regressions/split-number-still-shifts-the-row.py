"""A row of CSV whose number is split at a comma must be refused, though its last column is empty.

The first two rows have a time with a decimal comma and a zone. The others lack their value, so they are bad in any case.
The control quotes each split cell.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

# The options, the header, the row, and what may be stored.
ROWS = [
    ("tz=UTC", "time,sensor,value,lat,lon,note", '"2026-01-05T08:00:00,250Z",3277,47.5,52.5,13.4,',
     "3277,2026-01-05T08:00:00.250Z,52.5,13.4,47.5"),
    ("tz=Europe/Berlin", "sensor,lat,lon,value,time,note", 'a,52.5,13.4,47.5,"2026-01-05T08:00:00,250Z",',
     "a,2026-01-05T08:00:00.250Z,52.5,13.4,47.5"),
    ("", "sensor,time,accuracy,lat,lon,value,note", 'a,1767600000000,"3,5",52.5,13.4,NA,', None),
    ("", "sensor,time,accuracy,lat,lon,value", 'a,1767600000000,"3,5",52.5,13.4,', None),
]


def trial() -> Verdict:
    node, = Cluster("a", "512m", founders=1).start()
    wrong = []
    for number, (options, header, row, right) in enumerate(ROWS):
        row = row if CONTROL else row.replace('"', "")
        path = f"/v1/datasets/d{number}/readings"
        if node.call("POST", f"{path}?{options}", f"{header}\n{row}\n", kind="text/csv").status == 200:
            stored = node.must("GET", path).text.splitlines()[1]
            wrong += [f"{row} as {stored}"] * (stored != right)
    return bool(wrong), f"{len(wrong)} of {len(ROWS)} rows were stored wrongly: {wrong}"


run(trial)
