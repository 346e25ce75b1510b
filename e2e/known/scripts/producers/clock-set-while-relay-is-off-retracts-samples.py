"""A relay without a link is 36 s behind its sender, whose clock is right. It is stopped, set right and started, and then the link returns.
No clock is moved: a wait while it is stopped gives the relay the same input. Right: a complete 8. CONTROL=1: it is 20 s behind."""
from lib import *

c = Cluster()
link = Link(c.ports[0], up=False)
relay = Relay(c.flags(link), interval="4s")
last = now() + (20000 if CONTROL else 36000)
relay.take(series("n1", steady(last - 12000, last + 1, 4000, 8)))
relay.stop()
sleep_to(last)
link.mend()
relay = Relay(c.flags(link), interval="4s")
need(c.reaches("jobs", last), "nothing was stored")
a = c.settled("jobs", last - 8000, last, lambda a: a.complete, 5)
finish(a.complete and a.holds(8), "a complete 8", a)
