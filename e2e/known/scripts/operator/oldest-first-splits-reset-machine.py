"""A reading is stamped ahead, backed up, and dropped by a reset. That backup is restored before a later one. CONTROL=1 restores the later first."""
from lib import *


def check():
    old, new, t = Cluster("old"), Cluster("new", 1), now() // SECOND * SECOND - MINUTE
    old.declare(machine("n1", t, streams={"jobs": stream("1s")}))
    old.write("n1", 1, t, [10] * 60)
    old.write("n1", 61, t + 6 * MINUTE, [50])
    old.do("backup", "older")
    old.do("machines", "reset", "n1", "--yes")
    old.do("backup", "newer")
    for name in ("newer", "older") if CONTROL else ("older", "newer"):
        new.do("restore", name)
    names = {m["name"] for m in new.machines()}
    return len(names) == 1, "expected one machine; got %d" % len(names)


run(check)
