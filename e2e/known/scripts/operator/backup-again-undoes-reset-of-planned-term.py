"""A reading is stamped ahead into a term that is about to begin, and backed up. It is restored into a new cluster, and dropped there by a reset.
Then the same backup is restored again. CONTROL=1 plans no term."""
from lib import *


def check():
    old, new, t = Cluster("old"), Cluster("new", 1), now() // SECOND * SECOND - MINUTE
    old.declare(machine("n1", t, streams={"jobs": stream("1s")}))
    old.write("n1", 1, t, [10] * 60)
    if not CONTROL:
        old.declare({"name": "n1", "term": 2, "since": t + 8 * MINUTE, "site": "troon"})
    old.write("n1", 61, t + 9 * MINUTE, [50])
    old.do("backup", "backup")
    new.do("restore", "backup")
    new.do("machines", "reset", "n1", "--yes")
    new.do("restore", "backup")
    total = new.vouched_total(t + 9 * MINUTE, t + 9 * MINUTE + SECOND, over="max")
    return total.allows(10), "expected bounds around 10; got %s" % total


run(check)
