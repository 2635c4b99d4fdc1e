"""Earlier releases, built once from this checkout's history."""
import fcntl
import os
import shlex
import shutil
import subprocess
from pathlib import Path

from harness.trial import HOME, Skipped, shell

COMMITS = {"0.5.0": "2af1019c", "0.5.1": "9f9458ca", "0.6.0": "237ca64f"}
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "gridfold-ci"


def launcher(version: str) -> str:
    """That release's bin/gridfold."""
    commit = COMMITS[version]
    home = CACHE / commit
    CACHE.mkdir(parents=True, exist_ok=True)
    with (CACHE / f"{commit}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "built").exists():
            if subprocess.run(["git", "-C", HOME, "cat-file", "-e", commit], capture_output=True).returncode:
                raise Skipped(f"this checkout's history lacks {version}")
            shutil.rmtree(home, ignore_errors=True)
            home.mkdir()
            there = shlex.quote(str(home))
            shell(f"git -C {shlex.quote(str(HOME))} archive {commit} | tar -x -C {there}")
            shell(f"cd {there} && JAVA_HOME=$(bin/gridfold --java-home) mvn -B -q -pl cli -am -Dmaven.test.skip=true "
                  "-Dspotless.check.skip=true -Dlint.source=-proc:none package >build.log 2>&1 && touch built")
    return str(home / "bin/gridfold")
