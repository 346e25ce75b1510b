"""Nobody has declared the machine. A relay without a link takes one of a sum's two series, and loses its spool.
The next gets the other series of those scrapes. Right: no total excludes 8. CONTROL=1: the first relay has a link."""
from lib import *

c, t, rule = Cluster(), floor(now()) - 30000, "sum(jobs),min=0,max=64"
def part(queue, begin, end): return series("n1", steady(t + begin, t + end, 1000, 4), queue=queue)
first = Relay(c.flags(Link(c.ports[0], up=CONTROL)), metric=rule, spool="lost")
first.take(part("a", 0, 10000))
time.sleep(3)
first.stop(signal.SIGKILL)
Relay(c.flags(), metric=rule).take(part("b", 0, 20000), part("a", 10000, 20000))
need(c.reaches("jobs", t + 15000), "nothing stored")
a = c.settled("jobs", t + 2000, t + 8000, lambda a: a.holds(8), 5)
finish(a.holds(8), "bounds that hold 8", a)
