"""A program writes 8 jobs every 2 s over plain HTTP, and states no hold. An administrator shortens its period and hold to 1 s.
The program begins a new epoch, as after a restart, and keeps its pace. Right: the bounds of the total contain 8.
CONTROL=1 keeps the first epoch."""
from lib import *

c = Cluster()
start = floor(now(), 2000) - 4000
c.must("/v1/machines", {"backdate": True, "machines": [
    {"name": "n1", "site": SITE, "start": start, "streams": {"jobs": {"period": "2s", "hold": "2s", "min": 0, "max": 8}}}]})


def write(epoch, t):
    sleep_to(t)
    c.must("/v1/write", {"runs": [{"machine": "n1", "metric": "jobs", "epoch": epoch, "seq": (t - epoch) // 2000 + 1, "time": t, "values": [8]}]})


write(start, start)
c.do("machines", "change", "n1", "--period", "1s", "--hold", "1s", "--yes")
need(len(terms := c.machines()) == 2, "no term began")
begin = floor(terms[1]["since"], 2000) + 4000
for t in range(start + 2000, begin + 8001, 2000): write(start if CONTROL or t < begin else begin, t)
a = c.ask("jobs", begin, begin + 8000)
finish(a.holds(8), "a total of 8", a)
