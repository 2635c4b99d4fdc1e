"""One bit of a gzipped export flips, and changes digits. `import` must store no reading that the export did not have.

The control flips no bit.
"""
import gzip
import random
import re
import subprocess
import zlib

from harness.backups import command, lone
from harness.cluster import PORT
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, run

DIGITS_ALIKE = bytes.maketrans(b"123456789", b"000000000")
GZIP_HEADER_BYTES = 10


def flipped(packed: bytes) -> bytes:
    """Takes the first flip past the opening rows that changes nothing but the digits of values."""
    text = gzip.decompress(packed)
    for bit in range(8 * 5000, 8 * 9000):
        damaged = bytearray(packed)
        damaged[bit // 8] ^= 1 << bit % 8
        try:
            other = zlib.decompress(damaged[GZIP_HEADER_BYTES:], -zlib.MAX_WBITS)
        except zlib.error:
            continue
        if (other != text and other.translate(DIGITS_ALIKE) == text.translate(DIGITS_ALIKE)
                and re.sub(rb",[0-9.]+\n", b"", other) == re.sub(rb",[0-9.]+\n", b"", text)):
            return bytes(damaged)
    raise NoTrial("no flip changes only values")


def trial() -> Verdict:
    node, file, chance = lone(), new_folder() / "day.csv.gz", random.Random(1)
    node.store("speed", "".join(f"car-{i % 999},{1767600000000 + i},52.5,13.4,{chance.randrange(1300) / 10}\n" for i in range(50_000)))
    command(node, "export", "--dataset=speed", "-o", file)
    exported = set(gzip.decompress(file.read_bytes()).decode().splitlines())
    if not CONTROL:
        file.write_bytes(flipped(file.read_bytes()))
    node.must("PUT", "/v1/datasets/copy")
    done = subprocess.run([GRIDFOLD, "import", "--dataset=copy", f"--url=http://{node.host}:{PORT}", file], capture_output=True, text=True)
    wrong = set(node.must("GET", "/v1/datasets/copy/readings").text.splitlines()) - exported
    return bool(wrong), f"import exited with {done.returncode}, and stored {len(wrong)} readings that were never exported. {done.stderr}"


run(trial)
