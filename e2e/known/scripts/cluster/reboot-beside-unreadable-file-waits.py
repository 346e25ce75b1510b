"""All nodes are rebooted, and a day file of n1 gives EIO from then on. The other disks are whole.
Right: an answer with no operator. CONTROL=1 starts n2 and n3 with --trust-disk, as /v1/ready advises. Needs strace."""
from lib import *
c = Cluster(); names = c.fill(machines=1); c.stop(1); c.start(1); need(c.wait([1], 30), "n1 did not return")
c.kill(1, 2, 3); c.reboot(1, 2, 3); c.start_unreadable(1, c.day_files(1)[0]); c.start(2, 3, flags=["--trust-disk"] if CONTROL else [])
stored = until(lambda: c.stored(2, 60), 25, 0.5)
got = stored or "no answer, and n1 says " + c.why(1)
if not stored: c.says(1, "out of the data folder"); os.remove(c.day_files(1)[0]); c.says(1, "--trust-disk"); follow_advice(c, [1])
c.is_whole([2, 3] if stored else [1, 2, 3], names, 60)
finish(stored == 60, "60 stored readings", got)
