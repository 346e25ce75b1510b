"""A stream is declared by hand with a hold of 1 s. Its producer reads 8 jobs every 2 s, numbers on, and states no hold, as the first
version's agent does with --period 2s. Those are the bytes of a machine that was off in between.
Right: no total excludes 8. CONTROL=1: the producer states its hold, as later agents do."""
from lib import *

c, begin = Cluster(), floor(now(), MINUTE) - MINUTE
stream = {"period": "1s", "hold": "1s", "min": 0, "max": 64}
c.must("/v1/machines", {"backdate": True, "machines": [{"name": "n1", "site": SITE, "start": begin, "streams": {"running_jobs": stream}}]})
run = {"machine": "n1", "metric": "running_jobs", "seq": 1, "time": begin, "step": "2s", "values": [8] * 10}
c.must("/v1/write", {"runs": [{**run, "hold": "2s"} if CONTROL else run]}, also=(422,))
a = c.ask("running_jobs", begin, begin + 10000)
finish(a.holds(8), "bounds around 8", a)
