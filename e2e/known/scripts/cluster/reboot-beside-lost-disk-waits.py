"""All nodes lose power, and n2 comes back with an empty disk. The other two disks are current.
Right: an answer with no operator. CONTROL=1 restarts n2 with --trust-disk, as /v1/ready advises."""
from lib import *
c = Cluster(); names = c.fill()
c.kill(1, 2, 3); c.reboot(1, 2, 3); c.wipe(2); c.start(1, 2, 3)
until(lambda: "nothing proves" in c.why(2), 20)
if CONTROL: follow_advice(c, [2])
stored = until(lambda: c.stored(1, 60), 10, 0.5)
got = stored or "no answer, and n2 says " + c.why(2)
if not stored: c.says(2, "--trust-disk"); follow_advice(c, [2])
c.is_whole([1, 2, 3], names, 60)
finish(stored == 1440, "1440 stored readings", got)
