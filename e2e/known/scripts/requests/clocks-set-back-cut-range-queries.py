"""All clocks jump back by an hour, which the nodes do not believe. A range query spans the time that the clocks show, with a hole after it.
Right: it has the steps that it had before. CONTROL=1 moves the clocks by nothing."""
from lib import *

c = Cluster()
t = now() // 1000 * 1000 - HOUR - 600000
c.declare(machine("m1", t))
c.write(run("m1", 1, t, 500))


def ask():
    r = c.call(0, f"/api/v1/query_range?query=sum(jobs)&start={t // 1000 + 60}&end={t // 1000 + 1800}&step=60")
    need(r[0] == 200, f"no answer: {r}")
    return "".join(r[1].get("infos", []))


need("left out" not in ask(), "steps are left out from the start")
for i in range(3):
    c.freeze(i), time.sleep(0.1), shift_clock(c.p[i], 0 if CONTROL else -3600), c.thaw(i)
time.sleep(1.5)
infos = ask()
finish("left out" in infos, "all steps", infos or "all")
