"""With no fault, every query and write must succeed while its dataset's tags grow. In the control they stay the same."""
import json
import time
from collections import Counter

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, repeat, run


def trial() -> Verdict:
    a, b, _ = Cluster(memory="512m").start()

    def declare(count: int) -> None:
        a.must("PUT", "/v1/datasets/speed/tags", json.dumps({"class": [f"c{number}" for number in range(count)]}))

    declare(1)
    b.store("speed", readings(10))
    statuses: Counter[int] = Counter()
    repeat(lambda: statuses.update([b.call("GET", "/v1/datasets/speed/aggregate?where=class:c0").status]), 0.01, 2)
    repeat(lambda: statuses.update([b.write("speed", readings(10)).status]), 0.01, 2)
    for count in range(2, 40):
        declare(1 if CONTROL else count)
        time.sleep(0.1)
    return statuses[503] > 0, f"the replies were {dict(statuses)}"


run(trial)
