"""n3 has just been stopped, and each sync of the other two takes 0.7 s. Conflicting readings reach those two at once.
Right: one is saved, and the other refused. CONTROL=1 leaves the disks quick. Needs strace."""
from lib import *
c = Cluster(); names = [f"m{k}" for k in range(6)]; c.declare(1, names); c.stop(3)
if not CONTROL:
    for i in 1, 2: c.inject(i, "fsync,fdatasync:delay_enter=700000")
def write(i, m): return c.call(i, "/v1/write", {"runs": [{"machine": m, "metric": "jobs", "seq": 1, "time": c.t0, "values": [i]}]}, timeout=30)[0]
got = together(*[lambda i=i, m=m: write(i, m) for m in names for i in (1, 2)])
need(set(got) <= {200, 422, 503} and got.count(200) <= len(names), f"the writes got {got}")
for m in names:
    again = [write(i, m) for i in (1, 2)]
    need(sorted(again) == [200, 422], f"sent again, the rivals of {m} got {again}")
finish(503 not in got, "a verdict on each rival", "503 for %d of %d" % (got.count(503), len(got)))
