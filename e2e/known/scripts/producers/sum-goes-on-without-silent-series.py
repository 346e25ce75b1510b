"""A sum has parts of 5 and 3. The second's collector hangs, and the sender gives neither a stale marker nor `up`.
Right: the bounds go on containing 8. It takes the relay's five minutes. CONTROL=1: the collector does not hang."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), metric="sum(jobs),min=0,max=64")
hangs = floor(now()) + 3000
Scraper(relay, lambda t: [series("n1", [(t, 5)], disk="a")] + [series("n1", [(t, 3)], disk="b")] * (CONTROL or t < hangs))
late = hangs + 5 * MINUTE + 5000
sleep_to(late)
until(lambda: len(c.readings("jobs", begin=late)) >= 4, 90)
first = (c.readings("jobs", begin=late) or [(late, 0)])[0][0]
a = c.ask("jobs", first + 1000, first + 2000)
finish(a.holds(8), "bounds around 8", a)
