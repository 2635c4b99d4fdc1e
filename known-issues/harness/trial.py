"""The course of one trial: its folder, its processes and its verdict."""
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn, TypeVar

HOME = Path(__file__).resolve().parents[2]
GRIDFOLD = str(HOME / "bin/gridfold")

# With this option a script leaves its trigger out, and must then find no bug.
CONTROL = "--control" in sys.argv

# Whether the bug showed, and one line that says what was seen.
Verdict = tuple[bool, str]
T = TypeVar("T")

cleanup = contextlib.ExitStack()
over = threading.Event()


class NoTrial(Exception):
    """The trial could not be made, so it says nothing about the bug."""


class Skipped(Exception):
    """This machine or checkout cannot run the trial at all."""


def until(test: Callable[[], T], seconds: float) -> T:
    """Gives the first true result, or the last one when the time is up."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.3)
    return result


def require(what: str, test: Callable[[], T], seconds: float) -> T:
    if result := until(test, seconds):
        return result
    raise NoTrial(f"waited {seconds} s for {what}")


def new_folder() -> Path:
    return Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="gridfold-trial-")))


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def as_user(user: int) -> list[str]:
    """The start of a command that runs as another user, who must be able to read this checkout."""
    prefix = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    if subprocess.run([*prefix, str(GRIDFOLD), "--version"], capture_output=True, cwd="/").returncode:
        raise Skipped("another user cannot run this checkout")
    return prefix


def spawn(command: Sequence[object], log: Path) -> subprocess.Popen[bytes]:
    """Starts a process, which ends with the trial."""
    with log.open("ab") as out:
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def repeat(step: Callable[[], object], pause: float, threads: int = 1) -> Callable[[], None]:
    """Repeats the step in the background. Gives a function that stops that, and waits for the last steps."""
    stopped = threading.Event()

    def loop() -> None:
        while not stopped.is_set() and not over.is_set():
            step()
            stopped.wait(pause)

    def stop() -> None:
        stopped.set()
        for thread in started:
            thread.join()

    started = [threading.Thread(target=loop, daemon=True) for _ in range(threads)]
    for thread in started:
        thread.start()
    return stop


def run(trial: Callable[[], Verdict], isolated: bool = False) -> NoReturn:
    """Exits with 1 if the bug showed, 0 if not, 2 if there was no trial, and 3 if none can be made here.

    An isolated trial has its own network and mounts, which needs root.
    """
    os.environ["GRIDFOLD_NO_BUILD"] = "1"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with cleanup:
            try:
                if isolated:
                    _isolate()
                showed, seen = trial()
            finally:
                over.set()
        status, line = (1, f"BUG: {seen}") if showed else (0, f"HELD: {seen}")
    except Skipped as reason:
        status, line = 3, f"SKIPPED: {reason}"
    except (Exception, KeyboardInterrupt) as failure:
        traceback.print_exc()
        status, line = 2, f"NO TRIAL: {failure!r}"
    print(*line.splitlines(), flush=True)
    sys.exit(status)


def _isolate() -> None:
    if "GRIDFOLD_TRIAL_ISOLATED" not in os.environ:
        unshare = ["unshare", "--net", "--mount"]
        if subprocess.run([*unshare, "sh", "-c", "ip link set lo up && mount -t tmpfs probe /mnt"], capture_output=True).returncode:
            raise Skipped("it needs root's right to make namespaces and mounts")
        os.environ["GRIDFOLD_TRIAL_ISOLATED"] = "1"
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    shell("ip link set lo up")
