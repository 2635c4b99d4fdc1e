"""Under `missing=zero`, a write whose value has another name than `value=` gives must not be stored as 0.

The control spells the name rightly.
"""
import json

from harness.backups import lone
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    node = lone()
    node.must("PUT", "/v1/datasets/speed")
    cars = [{"sensor": f"car-{car}", "time": 1767600000000, "lat": 52.5, "lon": 13.4, "kmh": 50} for car in range(100)]
    reply = node.call("POST", f"/v1/datasets/speed/readings?missing=zero&value={'kmh' if CONTROL else 'khm'}", json.dumps(cars))
    average = node.must("GET", "/v1/datasets/speed/aggregate").json()["windows"][0]["avg"]
    return average == 0, f"the write got {reply.status}, and the average of cars at 50 is {average}"


run(trial)
