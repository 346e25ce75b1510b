"""An exporter labels two series of 5 and 30 `replica`, and its sender has them in separate requests and leaves `up` out.
Right: the bounds of their sum contain 35. CONTROL=1 passes `up` on."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
begin = floor(now())
for t in range(begin, begin + 8000, 1000):
    sleep_to(t)
    relay.take(series("n1", [(t, 5)], replica="0"), *([series("n1", [(t, 1)], name="up")] if CONTROL else []))
    relay.take(series("n1", [(t, 30)], replica="1"))
need(c.reaches("jobs", begin + 7000, seconds=20) or CONTROL, "nothing stored")
a = c.ask("jobs", begin + 3000, begin + 6000)
finish(a.holds(35), "bounds around 35", a)
