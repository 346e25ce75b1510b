"""No reset. A machine gets a label just after a backup, and is backed up again. The older backup is restored, its producer returns
with a clock that is a minute fast, and the newer backup is restored. CONTROL=1 gives the producer a right clock."""
from lib import *


def check():
    old, new = Cluster("old"), Cluster("new", 1)
    since = now() // SECOND * SECOND + 10 * SECOND
    old.declare(machine("n1", since - MINUTE, streams={"jobs": stream("1s")}))
    old.declare({"name": "n1", "term": 2, "since": since, "labels": {"rack": "b"}})
    old.do("backup", "older")
    if now() >= since:
        raise Setup("the backup came too late")
    time.sleep(max(0, since + 4 * SECOND - now()) / SECOND)
    old.write("n1", 1, since, [10] * 4, epoch=since)
    old.do("backup", "newer")
    new.do("restore", "older")
    back = now() // SECOND * SECOND + (0 if CONTROL else MINUTE)
    new.write("n1", 1, back, [10], epoch=back)
    new.do("restore", "newer")
    got = new.vouched_total(since, since + 4 * SECOND, match='{machine="n1"}')
    return got.complete and got.allows(10), "expected a complete 10 from the newer backup's readings; got %s" % got


run(check)
