"""Valid CSV with no bad row must load, as in 0.4.0. A quoted note of two lines, each a list, was taken for stray quotes.

The control has the note on one line.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

BREAK = " " if CONTROL else "\n"


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("air", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    body = ("sensor,time,lat,lon,value,note,unit\n"
            "st-1,1709625600123,52.5,13.4,47.5,ok,ppm\n"
            f'st-2,1709625600123,52.5,13.4,47.5,"pm10, pm25, no2, o3, so2, co{BREAK}12, 8, 30, 41, 2, 0.3",ppm\n'
            "st-3,1709625600123,52.5,13.4,47.5,ok,ppm\n")
    replies = [node.call("POST", f"/v1/datasets/air/readings?on_error={mode}", body, kind="text/csv") for mode in ("fail", "skip")]
    return (any(reply.status == 400 for reply in replies),
            f"three good rows got {[reply.status for reply in replies]} without and with skipping: {replies[0].text.strip()}")


run(trial)
