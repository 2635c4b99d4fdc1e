"""A `--stay-alone` node on an old copy of its folder, whose voucher is gone with no reboot, must stop, also after a full disk.

The copy was made with `cp -r`, so `voucher-place` lacks its time. The disk is an ext4 that is full into root's reserve, so
deleting that file frees nothing for the node's user. Room is made after the first start. The control leaves the disk unfilled.
"""
import subprocess

from harness.cluster import Cluster
from harness.histories import count, write
from harness.trial import CONTROL, Skipped, Verdict, as_user, cleanup, new_folder, run, shell, until

USER = 61_234


def trial() -> Verdict:
    cluster = Cluster("a", "512m", founders=1)
    [a] = cluster.nodes
    a.options = ["--stay-alone"]
    image, copy, cache = cluster.folder / "image", new_folder(), new_folder()
    if subprocess.run(f"truncate -s 2G {image} && mkfs.ext4 -q {image} && mount -o loop {image} {a.disk}", shell=True).returncode:
        raise Skipped("it needs an ext4 on a loop device")
    shell("mount -t tmpfs first /dev/shm")
    cleanup.callback(shell, f"umount --lazy {a.disk}")
    shell(f"chown -R {USER}:{USER} {cluster.folder} {cache}")
    a.prefix = [*as_user(USER), "env", "GRIDFOLD_CACHE=off", f"HOME={cache}"]
    cluster.start()
    due = write(a, 1)
    a.stop()
    shell(f"cp -r {a.dir} {copy}/data")
    a.start()
    due += write(a, 3)
    a.stop()
    shell(f"rm -r {a.dir} && cp -r {copy}/data {a.dir} && chown -R {USER}:{USER} {a.dir} && mount -t tmpfs second /dev/shm")
    filler = a.disk / "filler"
    if not CONTROL:
        subprocess.run(["fallocate", "-l", str(a.free_bytes() + (8 << 20)), filler], check=True)
    a.start()
    until(lambda: not a.alive() or count(a), 30)
    first, left = count(a), (a.dir / "voucher-place").stat().st_size
    a.stop()
    filler.unlink(missing_ok=True)
    a.start()
    until(lambda: not a.alive() or count(a), 30)
    second = count(a)
    return (second not in (None, due),
            f"of {due} it counts {first}, then {second}; voucher-place had {left} bytes between: {a.log.read_text()[-300:]}")


run(trial, isolated=True)
