"""An administrator labels n1, with 8 jobs, gpu=l4 after the last backup. The cluster is lost and restored, and somebody vouches
for it without repeating the change, before the agent has connected. Those are the bytes of a machine that was never labelled.
Right: no total of gpu=l4 excludes 8. CONTROL=1: the change is repeated before the vouch."""
from lib import *

c = Cluster()
first = agent(c.flags())
need(c.reaches("running_jobs", now() + 1000), "the agent stored nothing")
c.do("backup", path("backup"))
change = "machines", "change", "n1", "--label", "gpu=l4", "--yes"
c.do(*change)
c.stop()
c = Cluster(name="next")
c.do("restore", path("backup"))
if CONTROL: c.do(*change)
c.do("machines", "vouch", "--yes")
begin = floor(now()) + 7000  # a new term begins a few seconds after its change
sleep_to(begin + 3000)
a = ask_or_refusal(c, "running_jobs", begin, begin + 2000, match='{gpu="l4"}')
finish(a.holds(8) if a else not CONTROL, "bounds around 8, or without the change a refusal", a or "a refusal")
