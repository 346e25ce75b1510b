"""A reading is stamped ahead into a planned term, backed up, and dropped by a reset. A second backup has a hole there.
Once that time has passed, both are restored, oldest first. CONTROL=1 restores the newer first."""
from lib import *


def check():
    old, new, t = Cluster("old"), Cluster("new", 1), now() // SECOND * SECOND - MINUTE
    since = t + MINUTE + 30 * SECOND
    old.declare(machine("n1", t, streams={"jobs": stream("1s")}))
    old.write("n1", 1, t, [10] * 50)
    old.declare({"name": "n1", "term": 2, "since": since, "labels": {"rack": "b"}})
    old.write("n1", 1, since, [50], epoch=since)
    old.do("backup", "older")
    old.do("machines", "reset", "n1", "--yes")
    old.do("backup", "newer")
    time.sleep(max(0, since + 2 * SECOND - now()) / 1000)
    if old.total(since, since + SECOND).complete:
        raise Setup("the reset has not dropped the reading")
    for name in ("newer", "older") if CONTROL else ("older", "newer"):
        new.do("restore", name)
    got = new.vouched_total(since, since + SECOND)
    return not got.complete, "expected a hole; got %s" % got


run(check)
