"""One byte of one object rots on a real S3 server's disk. The restore must load all other hours, and `backup --give-up` must mend it.

Needs SeaweedFS's `weed` on PATH. The trial has a network of its own.
"""
import os
import re
import subprocess
import time

from harness.cluster import PORT, Cluster
from harness.trial import CONTROL, GRIDFOLD, NoTrial, Verdict, new_folder, require, run, spawn

# The server names its Unix sockets by its ports, so trials that run side by side need different ones.
FIRST = 23000 + os.getpid() % 240 * 4
S3, REPOSITORY, HOURS, EACH = f"http://127.0.0.1:{FIRST}", "s3://backups/fleet", 6, 5000
KEYS = {"AWS_ACCESS_KEY_ID": "made-up", "AWS_SECRET_ACCESS_KEY": "made-up"}


def s3(method: str, path: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(["curl", "-sf", "-m5", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "made-up:made-up",
                           "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method, S3 + path], capture_output=True)


def gridfold(*words: str) -> tuple[int, str]:
    done = subprocess.run([GRIDFOLD, *words, f"--endpoint={S3}", "--region=us-east-1"], capture_output=True, text=True, timeout=100)
    said = " ".join((done.stdout + done.stderr).split())
    print(words[0], done.returncode, said, flush=True)
    return done.returncode, said


def trial() -> Verdict:
    os.environ.update(KEYS)
    disk = new_folder()
    spawn(["weed", "server", f"-dir={disk}", "-ip=127.0.0.1", "-s3", f"-s3.port={FIRST}", f"-master.port={FIRST + 1}",
           f"-volume.port={FIRST + 2}", f"-filer.port={FIRST + 3}", "-master.volumeSizeLimitMB=16", "-volume.max=30"], disk / "log")
    node, = Cluster("a", memory="512m", founders=1).start()
    url = f"--url=http://{node.host}:{PORT}"
    require("a bucket", lambda: s3("PUT", "/backups").returncode == 0, 90)
    start = (int(time.time()) // 3600 - HOURS) * 3_600_000
    node.store("speed", "".join(f"car-{i * 7919 % 100_003},{start + i * 720},52.{i * 31 % 9973},13.4,{i}\n" for i in range(HOURS * EACH)))
    if gridfold("backup", url, "--to", REPOSITORY)[0]:
        raise NoTrial("the first backup failed")
    if not CONTROL:
        key = sorted(re.findall(r"<Key>([^<]*\.rows)<", s3("GET", "/backups").stdout.decode()))[-2]
        mark = s3("GET", f"/backups/{key}").stdout[:64]
        volume = next(file for file in disk.glob("*.dat") if mark in file.read_bytes())
        at = volume.read_bytes().index(mark) + 50
        with volume.open("r+b") as file:
            file.seek(at)
            file.write(bytes([mark[50] ^ 1]))
    gridfold("restore", url, REPOSITORY, "--dataset=speed", "--as=back")
    if not CONTROL:
        node.must("DELETE", "/v1/datasets/back/restore")
    reply = node.query("back")
    loaded = reply.json()["windows"][0]["count"] if reply.status == 200 else 0
    status, _ = gridfold("backup", url, "--to", REPOSITORY, "--give-up", "--yes")
    sound = (HOURS - (not CONTROL)) * EACH
    return loaded != sound or status != 0, f"the restore loaded {loaded} of {sound} sound readings; backup --give-up exited with {status}"


run(trial, isolated=True)
