"""A reading is stamped ahead, backed up, and dropped by a reset. The machine then gets a stream that starts just when the reset's term does,
and is backed up again. Both are restored, oldest first, and the alias is retired. CONTROL=1 starts the stream at the present."""
from lib import *


def check():
    old, new, t = Cluster("old"), Cluster("new", 1), now() // SECOND * SECOND - MINUTE
    old.declare(machine("n1", t, streams={"jobs": stream("1s")}))
    old.write("n1", 1, t, [10] * 50)
    ahead = now() // SECOND * SECOND + 30 * SECOND
    old.write("n1", 1, ahead, [50], epoch=ahead)
    old.do("backup", "older")
    old.do("machines", "reset", "n1", "--yes")
    since = old.machines()[-1].get("since")
    if not since:
        raise Setup("the reset came too late")
    old.declare({"name": "n1", "streams": {"gpu": stream("1s", **({} if CONTROL else {"start": since}))}})
    old.do("backup", "newer")
    new.do("restore", "older")
    new.do("restore", "newer")
    for name in {m["name"] for m in new.machines()} - {"n1"}:
        new.do("machines", "retire", name, "--yes")
    time.sleep(max(0, ahead + 2 * SECOND - now()) / SECOND)
    got = new.vouched_total(ahead, ahead + SECOND)
    return not got.complete, "expected a hole; got %s" % got


run(check)
