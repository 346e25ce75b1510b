"""Virtual machine n1, with 8 jobs, is copied whole, with its card's address and its board's id, and has no link from then on. The copy, with 8
jobs too, has a link. Only a copy of a whole disk keeps the spool's stamp, so the copy runs on the first folder here.
Right: the total has bounds around 16. It must have them once the original's link is back. CONTROL=1 gives the copy a name of its own."""
from lib import *

c = Cluster()
first = agent(c.flags(), spool="disk")
need(c.reaches("running_jobs", now() + 1000), "the agent stored nothing")
stop(first)
shutil.copytree(path("disk"), path("original"))
link = Link(c.ports[0], up=False)
agent(c.flags(link), spool="original")
agent(c.flags(), spool="disk", machine="n2" if CONTROL else "n1")
begin = floor(now()) + 8000
need(c.reaches("running_jobs", begin + 5000), "the copy stored nothing")
a = c.ask("running_jobs", begin, begin + 4000)
link.mend()
deadline = now() + 60_000
while not c.ask("running_jobs", begin, begin + 4000).holds(16):
    need(now() < deadline, "the past was not corrected")
    time.sleep(0.2)
finish(a.holds(16), "bounds around 16", a)
