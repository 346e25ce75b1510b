"""Every read of n1's day files hangs while it runs. There are four nodes, and --replace-after is 5 s.
Right: n1's replicas pass to the others with no operator. CONTROL=1 has its syncs hang instead. Needs strace."""
import glob
from lib import *
c = Cluster(4, args=["--replace-after", "5s"]); names = c.fill(); c.stop(1); c.start(1); need(c.wait([1], 30), "n1 did not return")
files = need(glob.glob(c.data(1) + "/replica/shards/*/*.part"), "n1 has no day file")
heal = c.inject(1, "fsync,fdatasync:delay_enter=280s") if CONTROL else c.inject(1, "pread64:delay_enter=280s", *files)
c.write(2, names, 60, 1); c.ask(1, 60, timeout=5)
need([line for line in open(glob.glob(WORK + "/strace-*")[0]) if "pread64(" in line or "sync(" in line], "no call has hung")
held = lambda: sum("n1" in x["replicas"] for x in need(c.shards(2), "n2 lists no shards"))
finish(until(lambda: not held(), 40, 1), "that n1 holds no replica", f"{held()}, and n1 is {'ready' if c.ready(1) else 'not ready'}")
