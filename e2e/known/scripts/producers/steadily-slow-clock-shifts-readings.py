"""A sender's clock is steadily 5 s behind. Its machine goes from 8 jobs to 40. Right: no total before that excludes 8. CONTROL=1: the clock is right."""
from lib import *

c, skew = Cluster(), 0 if CONTROL else -5000
relay = Relay(c.flags())
change = floor(now()) + 6000
Scraper(relay, lambda t: [series("n1", [(t + skew, 8 if t < change else 40)])])
need(c.reaches("jobs", change), "nothing stored")
a = c.ask("jobs", change - 3000, change - 2000)
finish(a.holds(8), "bounds around 8", a)
