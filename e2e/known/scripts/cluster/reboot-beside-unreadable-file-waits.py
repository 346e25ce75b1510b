"""All nodes are rebooted, and a day file of n1 gives EIO from then on. The other disks are whole.
Right: an answer with no operator. CONTROL=1 starts n2 and n3 with --trust-disk, as /v1/ready advises. Needs strace."""
from lib import *
c = Cluster(); c.fill(machines=1); c.stop(1); c.start(1); need(c.wait([1], 30), "n1 did not return")
c.kill(1, 2, 3); c.reboot(1, 2, 3); c.start_unreadable(1, c.day_files(1)[0]); c.start(2, 3, flags=["--trust-disk"] if CONTROL else [])
stored = until(lambda: c.stored(2, 60), 25, 0.5)
finish(stored == 60, "60 stored readings", stored or "no answer, and n1 says " + c.why(1))
