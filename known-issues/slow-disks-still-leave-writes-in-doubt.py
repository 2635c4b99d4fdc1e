"""More writes than three slow disks take must get 429, not 503. Each sync takes 150 ms, one at a time, in the order of asking.

It needs gcc. The control leaves the disks quick.
"""
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import choice

from harness.cluster import Cluster
from harness.load import readings
from harness.trial import CONTROL, Verdict, run, shell

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long free_at;
static void wait_turn(void) {
  if (access(getenv("SLOW_FLAG"), F_OK)) return;
  struct timespec t;
  pthread_mutex_lock(&lock);
  clock_gettime(CLOCK_MONOTONIC, &t);
  long now = t.tv_sec * 1000000000L + t.tv_nsec, end = free_at = (free_at > now ? free_at : now) + 150000000L;
  pthread_mutex_unlock(&lock);
  t = (struct timespec){end / 1000000000L, end % 1000000000L};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, 0)) {}
}
int fsync(int fd) { wait_turn(); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
int fdatasync(int fd) { wait_turn(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""


def trial() -> Verdict:
    cluster = Cluster()
    shim, flag = cluster.folder / "slow.so", cluster.folder / "slow"
    shim.with_suffix(".c").write_text(SLOW_DISK)
    shell(f"gcc -shared -fPIC -o {shim} {shim.with_suffix('.c')}")
    for node in cluster.nodes:
        node.mount_small_disk("1200m")
        node.prefix = ["env", f"LD_PRELOAD={shim}", f"SLOW_FLAG={flag}"]
    nodes = cluster.start()
    for node in nodes * 30:
        node.store("speed", readings(500))
    if not CONTROL:
        flag.touch()
    began = time.monotonic()
    replies: list[tuple[int, int, str]] = []

    def write() -> None:
        reply = choice(nodes).write("speed", readings(500))
        replies.append((int(time.monotonic() - began), reply.status, reply.text))

    with ThreadPoolExecutor(800) as pool:
        while (seconds := time.monotonic() - began) < 45:
            pool.submit(write)
            time.sleep(1 / min(150, 30 + 15 * seconds))  # Up to about 70,000 rows a second.
    counted = [reply for reply in replies if reply[0] >= 8]
    in_doubt = [reply for reply in counted if reply[1] == 503]
    print("503 by second:", Counter(second for second, _, _ in in_doubt), Counter(text for _, _, text in in_doubt))
    return bool(in_doubt), f"after the first 8 s the replies were {dict(Counter(status for _, status, _ in counted))}"


run(trial, isolated=True)
