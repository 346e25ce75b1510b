"""After a restore, one agent is heard, and another whose machine the backup lacks is not. Totals of the present are refused, or partial
on request, until both are back and an administrator has vouched for the present. Restored time stays refused."""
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
    for link in links:
        link.lead_to(None)
    old.down()
    new = Cluster("new", 1)
    new.do("restore", "b")
    restored = now()
    links[0].lead_to(new.port)
    partly = lambda: new.must("/v1/query", metric="running_jobs", from_=(end := now() // SECOND * SECOND - 2 * SECOND) - 2 * SECOND, to=end, partial="true")
    until("n1 again", lambda: partly()["series"][0]["lower"] == [10], 60)
    got = latest(new)
    if not got.refused or "machines vouch" not in str(got.said) or partly()["complete"]:
        return False, "40 jobs run, and nobody has vouched; got %s" % got
    links[1].lead_to(new.port)
    until("n2 again", lambda: len(new.machines()) == 2, 60)
    new.do("machines", "vouch", "--from", "now", "--yes")
    until(None, lambda: latest(new).complete, 30)
    got, past = latest(new), new.total(restored - SECOND, restored, "running_jobs")
    return got.complete and got.lower == 40 and past.refused, "expected a complete 40, and a refusal of restored time; got %s, and %s" % (got, past)


run(check)
