"""No node can write a file for 35 s, as on full disks, and a site's last 20 s are asked about. All are killed, and start with room,
and with clocks 25 s behind. A machine is declared. Right: the answer stands. A refusal names the mend, and ends once one disk has room.
CONTROL=1 leaves the disks alone, so it must be answered."""
import resource
from lib import *

c = Cluster()
t = now() // 1000 * 1000 + 15000
c.declare(machine("old", t))
c.write(run("old", 1, t, 20))  # ahead of time, since full disks would take nothing
time.sleep(3)
if not CONTROL:
    for p in c.p.values(): resource.prlimit(p.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
time.sleep((t + 20500 - now()) / 1000)


def missing():
    ask = lambda: (r := c.call(0, f"/v1/query?metric=jobs&from={t}&to={t + 20000}"))[0] == 200 and r[1]
    return need(until(ask, 20), "no answer")["missing"]


status, first = c.call(0, f"/v1/query?metric=jobs&from={t}&to={t + 20000}")[:2]
if status == 503 and not CONTROL:
    earlier = c.call(0, f"/v1/query?metric=jobs&from={t - 60000}&to={t - 15000}")[0]
    resource.prlimit(c.p[1].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    got = "make room" in str(first), earlier, missing()
    if got != (True, 200, 0): finish(True, "a refusal that names the mend, earlier time answered, and a complete answer once one disk has room", got)
need(missing() == 0, "the first answer is not complete")
restart(c, -25)
new = {k: v for k, v in machine("new", 0).items() if k != "start"}
need(until(lambda: c.call(0, "/v1/machines", {"machines": [new]})[0] == 200, 45), "the machine was never declared")
after = missing()
finish(after > 0, "`missing` to stay 0", after)
