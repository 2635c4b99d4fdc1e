"""Valid CSV with no bad row must load, as in 0.4.0. A note that ends in a list of numbers is refused if a field follows it.

Two stray quotes around a row with a bad time have the same text, and would give its value to the row before.
With time_unit, so has a last note that ends in a row of whole numbers. The control has the note on one line.
"""
from harness.cluster import Cluster
from harness.trial import CONTROL, Verdict, run

BREAK = " " if CONTROL else "\n"


def trial() -> Verdict:
    [node] = Cluster("a", memory="512m").start()
    node.store("air", "car,2024-03-05T08:00:00Z,52.5,13.4,1\n")
    body = ("sensor,time,lat,lon,note,value\n"
            f'st-2,1709625600123,52.5,13.4,"pm10, pm25, no2, o3, so2{BREAK}12, 8, 30, 41, 2",47.5\n')
    reply = node.call("POST", "/v1/datasets/air/readings", body, kind="text/csv")
    body = f'sensor,time,lat,lon,value,note\nst-2,1709625600,52.5,13.4,47.5,"counts{BREAK}1,2,3,4,5,6"\n'
    last = node.call("POST", "/v1/datasets/air/readings?time_unit=s", body, kind="text/csv")
    return 400 in (reply.status, last.status), f"good rows got {reply.status}, and with a unit {last.status}"


run(trial)
