"""A bucket's lifecycle rule moves old objects to an archive class. They are sound, so nightly backups must go on, or say what has happened.

S3 lists such an object with its class, and answers a read with 403 InvalidObjectState. The control archives nothing.
"""
from collections.abc import Callable

from harness.archives import aged
from harness.backups import lone
from harness.cluster import PORT
from harness.s3 import S3, Answer, error
from harness.trial import CONTROL, NoTrial, Verdict, run


def trial() -> Verdict:
    node, s3 = lone(), S3()
    backup = ["backup", f"--url=http://{node.host}:{PORT}", "--to=s3://backups/fleet", "--keep=400d"]
    node.store("speed", aged(100, 95))
    status, said = s3.gridfold(*backup)
    if status:
        raise NoTrial(said)
    node.retain("speed", 30)
    s3.classes = {key: "GLACIER" for key in s3.objects if "/readings/" in key and not CONTROL}

    def archived(method: str, key: str, query: dict[str, str], act: Callable[[], Answer]) -> Answer:
        if method == "GET" and key in s3.classes:
            return error(403, "InvalidObjectState", "the object must be restored first")
        return act()

    s3.hook = archived
    nights = []
    for night in range(2):
        node.store("speed", aged(10, 2 - night))
        nights.append(s3.gridfold(*backup))
    return any(status for status, _ in nights), f"exits {[status for status, _ in nights]}: {nights[-1][1]}"


run(trial)
