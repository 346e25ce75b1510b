"""After a restore, late readings no longer close a hole that they close in the original, if it begins at a seam.
CONTROL=1 leaves the term out."""
from lib import *


def check():
    old, new = Cluster("old", 0), Cluster("new", 1)
    t = now() // HOUR * HOUR - 6 * HOUR
    old.declare(machine("n1", t))
    old.write("n1", 1, t, [10] * 60)
    if not CONTROL:
        old.declare({"name": "n1", "term": 2, "since": t + HOUR, "labels": {"rack": "r7"}})
    old.must("/v1/write", {"marks": [dict(machine="n1", metric="jobs", seq=90, through=t + h * HOUR) for h in (2, 3)]})
    old.write("n1", 1, t + 3 * HOUR, [10] * 60, epoch=t + 3 * HOUR)
    old.do("backup", "b")
    new.do("restore", "b")
    for c in old, new:
        c.write("n1", 61, t + HOUR, [10] * 30)
    was, got = old.total(t, t + 4 * HOUR), new.vouched_total(t, t + 4 * HOUR)
    if not was.complete:
        raise Setup("the original is %s" % was)
    return got.complete, "all readings have come. The original: %s. Restored: %s" % (was, got)


run(check)
