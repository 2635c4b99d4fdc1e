"""`from <= time < to` must hold for bounds with microseconds.

The control's bounds are the next whole millisecond, which select the same stored times.
"""
from harness.backups import lone
from harness.trial import CONTROL, Verdict, run


def trial() -> Verdict:
    node = lone()
    node.store("speed", "a,2026-01-05T23:59:59.999Z,52.5,13.4,1\n")
    bound = "2026-01-06T00:00:00Z" if CONTROL else "2026-01-05T23:59:59.999500Z"
    before, after = (node.must("GET", f"/v1/datasets/speed/aggregate?{side}={bound}").json()["windows"][0]["count"]
                     for side in ("to", "from"))
    return (before, after) != (1, 0), f"of one reading at 23:59:59.999, to={bound} counts {before}, and from= counts {after}"


run(trial)
