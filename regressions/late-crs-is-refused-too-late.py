"""A GeoJSON file in the Tokyo datum, 450 m off WGS 84, names its `crs` after its features, as GeoPandas' `to_json` does.

`import` must store none of those positions. In the control the `crs` comes first.
"""
import json

from harness.backups import command, lone
from harness.trial import CONTROL, Verdict, new_folder, run

ROWS = 50_000


def trial() -> Verdict:
    node, file = lone(), new_folder() / "tokyo.geojson"
    features = [{"type": "Feature", "properties": {"sensor": f"s{i}", "time": "2026-01-05T08:00:00Z", "value": 1},
                 "geometry": {"type": "Point", "coordinates": [139.77, 35.678]}} for i in range(ROWS)]
    crs = {"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::4301"}}
    file.write_text(json.dumps({"type": "FeatureCollection", "features": features, "crs": crs}, sort_keys=CONTROL))
    node.must("PUT", "/v1/datasets/speed")
    command(node, "import", "--dataset=speed", file, status=1)
    stored = node.must("GET", "/v1/datasets/speed/aggregate").json()["windows"][0]["count"]
    return stored > 0, f"import refused the file's crs, and has stored {stored} of its {ROWS} readings as WGS 84"


run(trial)
