"""The manual's order: restore (step 2), then tokens and agents (step 3). Time after the restore is answered at once. Until the machine that
the backup lacks is heard, totals of that time are complete without it, although nobody has vouched. CONTROL=1 backs up after n2."""
from lib import *


def check():
    old = Cluster("old")
    links = [Link(BASE + 90 + i, old.port) for i in range(2)]
    agent = lambda i, jobs: old.agent("--site", "ayr", url="http://127.0.0.1:%d" % links[i].port, machine=AGENT + "n%d" % i, jobs=jobs)
    latest = lambda c: c.total((end := now() // SECOND * SECOND - 2 * SECOND) - 2 * SECOND, end, "running_jobs")
    agent(0, 10)
    until("n1", lambda: latest(old).complete and latest(old).lower == 10)
    old.do("backup", "b")
    agent(1, 30)
    until("n2", lambda: latest(old).complete and latest(old).lower == 40)
    if CONTROL:
        old.do("backup", "b", "--overwrite")
    for link in links:
        link.lead_to(None)
    old.down()
    new = Cluster("new", 1)
    new.do("restore", "b")
    time.sleep(5)
    links[0].lead_to(new.port)
    until("n1 again", lambda: latest(new).stored >= 2, 90)
    got = latest(new)
    return got.allows(40), "40 jobs run, and nobody has vouched; got %s" % got


run(check)
