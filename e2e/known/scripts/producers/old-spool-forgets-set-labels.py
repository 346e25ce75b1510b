"""An administrator labels n1, with 8 jobs, gpu=l4 after the last backup. Its agent is of the release that stores only a
checksum of labels. The cluster is lost, restored and vouched for, and the agent is upgraded.
Right: the total of gpu=l4 has bounds around 8. CONTROL=1 uses today's agent throughout."""
import lib
from lib import *

earlier = PROGRAM
if not CONTROL:
    os.mkdir(path("earlier"))
    subprocess.run("git archive 4ed53717 | tar -x -C " + path("earlier"), shell=True, check=True)
    subprocess.run(["go", "-C", path("earlier"), "build", "-o", earlier := path("earlier/lacuna"), "./cmd/lacuna"], check=True)
c = Cluster()
lib.PROGRAM = earlier
first = agent(c.flags())
lib.PROGRAM = PROGRAM
need(c.reaches("running_jobs", now() + 1000), "the agent stored nothing")
c.do("backup", path("backup"))
c.do("machines", "change", "n1", "--label", "gpu=l4", "--yes")
need(c.reaches("running_jobs", now() + 7000), "the agent did not go on in its new term")
stop(first)
c.stop()
c = Cluster(name="next")
c.do("restore", path("backup"))
agent(c.flags())
need(until(lambda: len(c.machines()) > 1, 30), "the agent declared nothing")
c.do("machines", "vouch", "--yes")
begin = floor(now()) + 2000
sleep_to(begin + 4000)
a = c.ask("running_jobs", begin, begin + 2000, match='{gpu="l4"}')
finish(a.holds(8), "bounds around 8", a)
