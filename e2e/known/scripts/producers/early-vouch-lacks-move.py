"""An administrator moves n1, with 8 jobs, to troon after the last backup. The cluster is lost and restored, and somebody vouches
for it without repeating the move, before the agent has connected.
Right: no total of troon excludes 8. CONTROL=1: the move is repeated before the vouch."""
from lib import *

c = Cluster()
agent(c.flags())
need(c.reaches("running_jobs", now() + 1000), "the agent stored nothing")
c.do("backup", path("backup"))
move = "machines", "change", "n1", "--site", "troon", "--yes"
c.do(*move)
c.stop()
c = Cluster(name="next")
c.do("restore", path("backup"))
if CONTROL: c.do(*move)
c.do("machines", "vouch", "--yes")
begin = floor(now()) + 7000  # a new term begins a few seconds after its change
sleep_to(begin + 3000)
a = c.ask("running_jobs", begin, begin + 2000, match='{site="troon"}')
finish(a.holds(8), "bounds around 8", a)
