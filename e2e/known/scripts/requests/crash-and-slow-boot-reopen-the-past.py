"""The nodes have run for 35 s, and a site's last 20 s are complete. All are killed, and start with clocks 25 s behind. A machine is declared.
Right: the answer about those 20 s stands. CONTROL=1 stops the nodes in good order."""
from lib import *

c = Cluster()
time.sleep(35)
t = now() // 1000 * 1000 - 20000
c.declare(machine("old", t))
c.write(run("old", 1, t, 20))


def missing():
    ask = lambda: (r := c.call(0, f"/v1/query?metric=jobs&from={t}&to={t + 20000}"))[0] == 200 and r[1]
    return need(until(ask, 20), "no answer")["missing"]


need(missing() == 0, "the first answer is not complete")
restart(c, -25, signal.SIGTERM if CONTROL else signal.SIGKILL)
new = {k: v for k, v in machine("new", 0).items() if k != "start"}
until(lambda: c.call(0, "/v1/machines", {"machines": [new]})[0] == 200, 12)
after = missing()
finish(after > 0, "`missing` to stay 0", after)
