"""The reply to completing an upload is lost. The object is whole, so the backup must go on.

MinIO answers the repeated request with NoSuchUpload, where Amazon answers as before. The control loses no reply.
"""
import random
import time
from collections.abc import Callable

from harness.backups import lone
from harness.cluster import PORT
from harness.s3 import S3, Answer
from harness.trial import CONTROL, NoTrial, Verdict, run


def trial() -> Verdict:
    node, s3, completed = lone(), S3(), list[str]()
    hour = (int(time.time()) // 3600 - 2) * 3_600_000
    for _ in range(16):
        node.store("speed", "".join(f"{random.getrandbits(160):x},{hour + random.randrange(3_600_000)},{52 + random.random():.7f},"
                                    f"{13 + random.random():.7f},{random.random() * 1e5:.6f}\n" for _ in range(20_000)))

    def lose_reply(method: str, key: str, query: dict[str, str], act: Callable[[], Answer]) -> Answer:
        answer = act()
        if method == "POST" and "uploadId" in query and not completed:
            completed.append(key)
            answer.break_after = None if CONTROL else -1
        return answer

    s3.hook = lose_reply
    status, said = s3.gridfold("backup", f"--url=http://{node.host}:{PORT}", "--to=s3://backups/fleet")
    if not completed:
        raise NoTrial(f"no object was uploaded in parts: {said}")
    return status != 0, f"exit {status}: {said}"


run(trial)
