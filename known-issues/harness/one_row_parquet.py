"""Writes a Parquet file of one reading, and imports it."""
import struct
import subprocess
from collections.abc import Mapping, Sequence

from harness.cluster import PORT, Node
from harness.trial import GRIDFOLD, new_folder

Thrift = tuple[int, bytes]  # A type of the compact protocol, and a value's bytes.
Column = tuple[int, Mapping[int, int], bytes]  # A physical type, more members of its SchemaElement, and a plain cell.


def text(cell: str) -> Column:
    return 6, {6: 0}, struct.pack("<I", len(cell)) + cell.encode()


def double(cell: float) -> Column:
    return 5, {}, struct.pack("<d", cell)


def load(node: Node, value: Column, padding: bytes = b"", writer: str = "hand") -> tuple[int, str]:
    """Imports it into `speed`. Gives the exit status, and the last line that was said."""
    columns = {"sensor": text("a"), "time": text("2026-01-05T08:00:00Z"), "lat": double(52.5), "lon": double(13.4), "value": value}
    out, chunks = b"PAR1", []
    schema = [_struct({4: _text("schema"), 5: _int(len(columns))})]
    for name, (kind, more, cell) in columns.items():
        schema.append(_struct({1: _int(kind), 3: _int(0), 4: _text(name), **{at: _int(one) for at, one in more.items()}}))
        size, layout = _int(len(cell + padding)), _struct({1: _int(1), 2: _int(0), 3: _int(3), 4: _int(3)})
        page = _struct({1: _int(0), 2: size, 3: size, 5: layout})[1] + cell + padding
        chunk = {1: _int(kind), 2: _list([_int(0)]), 3: _list([_text(name)]), 4: _int(0), 5: _long(1),
                 6: _long(len(page)), 7: _long(len(page)), 9: _long(len(out))}
        chunks.append(_struct({2: _long(len(out)), 3: _struct(chunk)}))
        out += page
    group = _struct({1: _list(chunks), 2: _long(len(out) - 4), 3: _long(1)})
    footer = _struct({1: _int(1), 2: _list(schema), 3: _long(1), 4: _list([group]), 6: _text(writer)})[1]
    file = new_folder() / "one.parquet"
    file.write_bytes(out + footer + struct.pack("<I", len(footer)) + b"PAR1")
    done = subprocess.run([GRIDFOLD, "import", "--dataset=speed", f"--url=http://{node.host}:{PORT}", file],
                          capture_output=True, text=True, timeout=120)
    return done.returncode, (done.stderr + done.stdout).strip().splitlines()[-1]


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _int(number: int) -> Thrift:
    return 5, _varint(number * 2)


def _long(number: int) -> Thrift:
    return 6, _varint(number * 2)


def _text(words: str) -> Thrift:
    return 8, _varint(len(words)) + words.encode()


def _list(items: Sequence[Thrift]) -> Thrift:
    return 9, bytes([len(items) << 4 | items[0][0]]) + b"".join(value for _, value in items)


def _struct(members: Mapping[int, Thrift]) -> Thrift:
    out, last = b"", 0
    for number, (kind, value) in sorted(members.items()):
        out += bytes([number - last << 4 | kind]) + value
        last = number
    return 12, out + b"\0"
