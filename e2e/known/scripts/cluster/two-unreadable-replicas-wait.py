"""n1 and n2 are restarted, and each gets EIO for a file of one shard. The files are of different days, and n3 stays up.
Right: an answer with no operator. CONTROL=1 moves the two files away, as /v1/ready advises. Needs strace."""
from lib import *
c = Cluster(); c.fill(machines=1, n=2880); c.stop(1); c.start(1); need(c.wait([1], 30), "n1 did not return")
c.stop(2); c.start(2); need(c.wait([1, 2, 3], 30), "n2 did not return")
c.kill(1, 2)
for i, file in (1, c.day_files(1)[0]), (2, c.day_files(2)[-1]):
    if CONTROL: os.rename(file, f"{WORK}/aside{i}"); c.start(i)
    else: c.start_unreadable(i, file)
stored = until(lambda: c.stored(3, 2880), 25, 0.5)
finish(stored == 2880, "2880 stored readings", stored or "no answer, and n1 says " + c.why(1))
