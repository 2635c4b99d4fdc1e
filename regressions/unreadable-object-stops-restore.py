"""One object of five lies on a bad sector, so reading it gives EIO. It needs strace, which stands in for the disk.

A restore must load the other four, and `backup --give-up` must replace it. With --control its bytes are wrong instead.
"""
import subprocess
import time

from harness.backups import command, lone
from harness.cluster import PORT
from harness.histories import count
from harness.load import readings
from harness.trial import CONTROL, GRIDFOLD, Verdict, new_folder, run


def trial() -> Verdict:
    repository, node = new_folder(), lone()
    node.store("speed", "".join(readings(100, int(time.time() - days * 86_400) * 1000) for days in range(1, 6)))
    command(node, "backup", "--to", repository)
    bad = sorted(repository.rglob("*.rows"))[-2]
    bad.write_bytes(bytes(bad.stat().st_size))
    disk = [] if CONTROL else ["strace", "-fqq", "-o/dev/null", "-P", bad, "-einject=read,pread64:error=EIO"]

    def on_bad_disk(*words: object) -> subprocess.CompletedProcess[str]:
        words += (f"--url=http://{node.host}:{PORT}",)
        return subprocess.run([*map(str, [*disk, GRIDFOLD, *words])], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    restore = on_bad_disk("restore", repository, "--as", "study")
    early = count(node, "study")
    node.must("DELETE", "/v1/datasets/study/restore")
    found = count(node, "study")
    mending = on_bad_disk("backup", "--to", repository, "--give-up", "--yes")
    on_bad_disk("restore", repository, "--dataset=speed", "--as=mended")
    return early is not None or found != 400 or mending.returncode != 0 or count(node, "mended") != 500, (
        f"the restore loaded {found} of the 400 sound readings: {restore.stdout!r}. backup --give-up: {mending.stdout!r}")


run(trial)
