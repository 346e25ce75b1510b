"""A retraction is backed up, and then taken back. The backup is restored into its own cluster. CONTROL=1 backs up before the retraction."""
from lib import *


def check():
    c, t = Cluster("c"), now() // HOUR * HOUR - 6 * HOUR
    c.declare(machine("n1", t))
    c.write("n1", 1, t, [10] * 60)
    c.do("backup", "b")
    c.declare({"name": "n1", "retracted": {"jobs": [{"from": t, "to": t + HOUR}]}})
    if not CONTROL:
        c.do("backup", "b", "--overwrite")
    c.do("machines", "apply", "-", "--backdate", input='{"machines": [{"name": "n1", "take_back": ["jobs"]}]}')
    if not c.total(t, t + HOUR).complete:
        raise Setup("the retraction was not taken back")
    c.do("restore", "b")
    got = c.total(t, t + HOUR)
    return got.complete, "the retraction was taken back; after the restore, got %s" % got


run(check)
