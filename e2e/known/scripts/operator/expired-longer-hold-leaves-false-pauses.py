"""Under the second release, term 2 of `cut` shortened its hold from 6m to 1m, and its producer went on with an 8 every four minutes. Term 1 expired, and
that release took the sample backup. Right: after a restore, the bounds of its level hold 8."""
from lib import *

SAMPLE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "testdata", "expiredhold2.backup")
FIRST_READING = 1799330400000


def check():
    c = Cluster("c")
    c.do("restore", SAMPLE)
    c.do("machines", "vouch", "--yes")
    level = c.total(FIRST_READING, FIRST_READING + 2 * HOUR, match='{machine="cut"}')
    if not level.stored:
        raise Setup("the restored archive gives %s" % level)
    return level.allows(8), "expected bounds around 8; got %s" % level


run(check)
