"""When the leader dies, the other two must elect one, though each sync of one of them takes 1.5 seconds.

An argument gives other milliseconds. The control has 300. Needs cc.
"""
import subprocess
import sys
import time

from harness.cluster import Cluster
from harness.histories import write
from harness.trial import CONTROL, Verdict, require, run, until

# The size of the file $SLOW is each sync's delay in milliseconds.
SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(void) { struct stat s; if (!stat(getenv("SLOW"), &s)) usleep(s.st_size * 1000); }
int fsync(int fd) { hold(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hold(); return syscall(SYS_fdatasync, fd); }
"""


def trial() -> Verdict:
    millis = 300 if CONTROL else next((int(word) for word in sys.argv if word.isdigit()), 1500)
    cluster = Cluster(memory="512m")
    library = cluster.folder / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNCS, text=True, check=True)
    for node in cluster.nodes:
        node.prefix = ["env", f"LD_PRELOAD={library}", f"SLOW={node.disk / 'slow'}"]
    write(cluster.start()[0], 1)
    require("a healthy cluster", cluster.healthy, 90)
    (leader,), (slow, quick) = cluster.in_ledger("leader"), cluster.in_ledger("member")
    (slow.disk / "slow").write_bytes(bytes(millis))
    write(quick, 3)

    def leads() -> int:
        return sum(node.log.read_text().count("now leads") for node in (slow, quick))

    before, began = leads(), time.monotonic()
    leader.stop()
    elected = until(lambda: leads() > before, 50)
    took = time.monotonic() - began
    print(*(line[:200] for node in (slow, quick) for line in node.log.read_text().splitlines()[-3:]), sep="\n")
    (slow.disk / "slow").unlink()
    return not elected, (f"with syncs of {millis} ms, elected: {elected} after {took:.0f} s;"
                         f" once they are quick: {until(lambda: leads() > before, 30)}")


run(trial)
