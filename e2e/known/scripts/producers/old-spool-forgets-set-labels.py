"""An administrator labels n1, with 8 jobs, gpu=l4 after the last backup. Its agent is of the release that stores only a
checksum of labels. The cluster is lost, restored and vouched for, and the agent is upgraded.
Right: the total of gpu=l4 is refused with the mend, and is exactly 8 after the command that the log gives.
CONTROL=1 uses today's agent throughout."""
import re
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
if not CONTROL:
    for question in ({"match": '{gpu="l4"}'}, {"by": "gpu"}):
        status, reply = c.call("/v1/query", metric="running_jobs", from_=begin, to=begin + 2000, **question)
        if status != 422 or "lacuna machines change n1" not in str(reply): finish(False, "a refusal with the mend", reply)
    mend = need(re.search(r"runs lacuna (machines change .*? --yes)", log("agent")), "the log has no mend")
    c.do(*mend[1].replace("NAME=VALUE", "gpu=l4").split())
    until(lambda: c.call("/v1/query", metric="running_jobs", from_=begin, to=begin + 2000, by="gpu")[0] == 200, 20)
exact = lambda a: a.complete and a.holds(8)
a = c.settled("running_jobs", begin, begin + 2000, exact, match='{gpu="l4"}')
finish(exact(a), "exactly 8", a)
