"""Makes the records of this folder with fastavro 1.12 and protoc 33, so that the tests need neither."""
import io
import json
import subprocess
from datetime import date, datetime, time, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import fastavro

HERE = Path(__file__).parent
AT = datetime(2026, 1, 5, 8, 0, 0, 123456, timezone.utc)
records: dict[str, bytes] = {}


def record(name: str, **fields: Any) -> dict[str, Any]:
    return {"type": "record", "name": name, "fields": [{"name": key, "type": kind} for key, kind in fields.items()]}


def logical(kind: str, name: str, **more: Any) -> dict[str, Any]:
    return {"type": kind, "logicalType": name, **more}


def avro(name: str, schema: dict[str, Any], value: dict[str, Any]) -> None:
    (HERE / f"{schema['name'].lower()}.avsc").write_text(json.dumps(schema) + "\n")
    out = io.BytesIO()
    fastavro.schemaless_writer(out, fastavro.parse_schema(schema), value)
    records["avro-" + name] = out.getvalue()


def protoc(*arguments: str, text: str = "") -> bytes:
    return subprocess.run(["protoc", *arguments], input=text.encode(), cwd=HERE, check=True, stdout=subprocess.PIPE).stdout


def protobuf(name: str, message: str, text: str) -> None:
    records["protobuf-" + name] = protoc(f"--encode=fleet.{message}", "fleet.proto", text=text)


CAR = record("Car", vin="string", ts=logical("long", "timestamp-millis"), lat="float", lon="float", speed=["null", "double"])
for name, speed in {"car": 47.5, "null": None, "nan": float("nan")}.items():
    avro(name, CAR, {"vin": "a", "ts": AT.replace(microsecond=0), "lat": 52.52, "lon": 13.405, "speed": speed})

REPORT = record(
    "Report",
    sensor=logical("string", "uuid"),
    serial={**logical("fixed", "uuid"), "name": "Serial", "size": 16},
    imei="long",
    raw="bytes",
    time=logical("long", "timestamp-micros"),
    local=logical("long", "local-timestamp-millis"),
    day=logical("int", "date"),
    clock=logical("int", "time-millis"),
    seconds="double",
    place=["null", record("Place", latitude="double", longitude="double")],
    coordinates={"type": "array", "items": "double"},
    price=logical("bytes", "decimal", precision=18, scale=6),
    toll={**logical("fixed", "decimal", precision=9, scale=2), "name": "Toll", "size": 4},
    signals={"type": "map", "values": ["null", "float", "string"]},
    kind={"type": "enum", "name": "Kind", "symbols": ["CAR", "TRUCK"]},
    loaded="boolean",
    unread="double",
    trailer=["null", "Report"],
)
ID = UUID("123e4567-e89b-12d3-a456-426614174000")
report = {"sensor": ID, "serial": ID.bytes, "imei": 2**53 + 1, "raw": b"\xff\xfe", "time": AT, "local": datetime(2026, 1, 5, 9),
          "day": date(2026, 1, 5), "clock": time(9, 0, 1, 500000), "seconds": 1767600000.0,
          "place": {"latitude": 52.5200066, "longitude": -0.0001}, "coordinates": [13.4, 52.5],
          "price": Decimal("123456789.123456"), "toll": Decimal("-0.07"), "signals": {"soc": 0.1, "a.b": "7", "gone": None},
          "kind": "TRUCK", "loaded": True, "unread": float("nan"), "trailer": None}
avro("report", REPORT, {**report, "trailer": report})
LINK = record("Link", next=["null", "Link"])
for depth in (63, 64):
    chain = None
    for _ in range(depth):
        chain = {"next": chain}
    avro(f"deep-{depth + 1}", record("Deep", sensor="string", time="long", lat="int", lon="int", value="int", chain=LINK),
         {"sensor": "a", "time": 1767600000000, "lat": 1, "lon": 2, "value": 3, "chain": chain})
FIX = record("Fix", sensor="string", time="long", lat="double", lon="double", value="int", ns="string",
             ew={"type": "enum", "name": "Side", "symbols": ["E", "W"]})
avro("fixes", record("Fixes", fixes={"type": "array", "items": FIX}),
     {"fixes": [{"sensor": "a", "time": 1767600000000, "lat": 33.5, "lon": 70.5, "value": n, "ns": ns, "ew": ew}
                for n, (ns, ew) in enumerate([("N", "E"), ("S", "W")])]})

for name in ("fleet", "transit"):
    protoc("--include_imports", f"--descriptor_set_out={name}.desc", f"{name}.proto")
protoc("--descriptor_set_out=no-imports.desc", "fleet.proto")
protobuf("car", "Car", 'vin: "b" ts: 1767600000000 lat: 52.52 lon: 13.405')
protobuf("greenwich", "Car", 'vin: "b" ts: 1767600000000 lat: 51.48 speed: 3')
protobuf("nowhere", "Car", 'vin: "b" ts: 1767600000000 speed: 3')
BASE = "sensor: 18446744073709551615 time {seconds: 1767600000 nanos: 123456789} place {latitude: 52.5200066 longitude: -0.0001}"
protobuf("bare", "Report", BASE)
protobuf("report", "Report", BASE + r""" coordinates: [13.4, 52.5] soc: 0 temp {value: 21.5} watts: -300 kind: TRUCK
         signals {key: "soc" value: 0.1} signals {key: "zero"} picture: "\377\376" trailer {watts: 8}""")
protobuf("later", "Report", "place {latitude: 48.1} litres: 40 temp {}")
protobuf("south", "Report", BASE.replace("-0.0001", "70.5") + ' watts: 1 ns: "S" ew: "W"')
for depth in (63, 64):
    protobuf(f"deep-{depth + 1}", "Report", BASE + " watts: 1" + " trailer {" * depth + "}" * depth)

BUSES = [f"""entity {{id: "e{n}" vehicle {{trip {{route_id: "{1 + n % 3}"}} timestamp: {1767600000 + n} vehicle {{id: "bus-{n}"}}
         position {{latitude: 30.{2600 + n} longitude: -97.74 {f"speed: {n}.25" if n % 4 else ""}}}}}}}""" for n in range(12)]
(HERE / "VehiclePositions.pb").write_bytes(protoc(
    "--encode=transit_realtime.FeedMessage", "transit.proto",
    text='header {gtfs_realtime_version: "2.0" timestamp: 1767600060}' + "".join(BUSES)))
(HERE / "records.properties").write_text("".join(f"{name}={value.hex()}\n" for name, value in records.items()))
