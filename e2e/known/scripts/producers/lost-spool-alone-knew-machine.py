"""A second machine runs 8 jobs while it has never had a link, and its spool is then lost. Right: no total of that time excludes 16.
CONTROL=1 keeps the spool."""
from lib import *

c = Cluster()
link = Link(c.ports[0], up=False)
agent(c.flags())
second = agent(c.flags(link), machine="n2", spool="second", jobs="echo >>%s; echo 8" % path("tally"))
need(c.reaches("running_jobs", now()) and until(lambda: os.path.exists(path("tally")), 30), "an agent did not start")
begin = floor(now()) + 1000
sleep_to(begin + 4000)
stop(second)
if not CONTROL: shutil.rmtree(path("second"))
agent(c.flags(), machine="n2", spool="second")
need(c.reaches("running_jobs", now(), "n2") and c.reaches("running_jobs", now(), "n1"), "an agent stores nothing")
a = c.ask("running_jobs", begin, begin + 2000)
finish(a.holds(16), "bounds around 16", a)
