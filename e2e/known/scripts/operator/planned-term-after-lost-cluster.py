"""Machines with agents are changed by an administrator. The cluster is lost, and the agents reach the new one before the restore.

  label   gets a label in a week
  write   likewise, and its agent has a write token
  move    is in its second term, and moves to another site in a week
  period  gets a longer period before the restore
  hold    has got a longer hold
  site    has moved
  stream  has had a stream retired

Right: until the restore they declare nothing, and the status names the mend. After it, each has all its readings under its own name.
CONTROL=1 plans nothing."""
from lib import *

CASES = "label", "write", "move", "period", "hold", "site", "stream"


def check():
    old, new = Cluster("old", secure=True), Cluster("new", 1, secure=True)
    name = lambda case: "%s-%s" % (AGENT, case)
    agents = lambda c: [c.agent("--site", "ayr", machine=name(case), token=c.write_token("ayr") if case == "write" else None) for case in CASES]
    running = agents(old)
    until("the machines", lambda: len(old.machines()) == len(CASES))
    t = now() // (5 * SECOND) * (5 * SECOND) + 10 * SECOND
    old.declare({"name": name("move"), "term": 2, "since": t - 3 * SECOND, "labels": {"rack": "7"}},
                {"name": name("hold"), "term": 2, "since": t - 3 * SECOND, "streams": {"running_jobs": {"hold": "3s"}}},
                {"name": name("site"), "term": 2, "since": t - 3 * SECOND, "site": "troon"},
                {"name": name("stream"), "streams": {"load": {"end": t - 3 * SECOND}}})
    if not CONTROL:
        old.declare(*[{"name": name(case), "term": 2, "since": t + 7 * DAY, "labels": {"gpu": "l4"}} for case in ("label", "write")],
                    {"name": name("move"), "term": 3, "since": t + 7 * DAY, "site": "troon"},
                    {"name": name("period"), "term": 2, "since": t + 20 * SECOND, "streams": {"running_jobs": {"period": "5s", "hold": "5s"}}})
    time.sleep(max(0, t + 3 * SECOND - now()) / SECOND)
    old.do("backup", "last")
    for agent in running:
        stop(agent)
    old.down()
    agents(new)
    until("the agents' return", lambda: all(open(path("agent-%s.log" % name(case))).read().count("taking readings") >= 2 for case in CASES))
    began = now() // SECOND * SECOND + 5 * SECOND  # beyond the longest hold of the readings that the stopped agents missed
    time.sleep((max(began + 7 * SECOND, t + 21 * SECOND) - now()) / SECOND)
    early, mend = new.machines(), "--no-restore-of" in new.cli("status").stdout
    if early or not mend:
        return False, "expected agents that wait, and the mend; got %d terms, and %s" % (len(early), "the mend" if mend else "no mend")
    new.do("restore", "last")
    new.do("machines", "vouch", "--yes")

    def whole(begin, end):
        return (total := new.total(begin, end, "running_jobs")).complete and total.lower == 10 * len(CASES)

    deadline = time.time() + 15
    while not (right := whole(t - 2 * SECOND, t) and whole(began, began + 5 * SECOND)) and time.time() < deadline:
        time.sleep(0.5)
    split = [m["name"] for m in new.machines() if "@" in m["name"]]
    return right and not split, "expected a complete %d before the backup and during the wait, and none split; got %s, %s and %s" % (
        10 * len(CASES), new.total(t - 2 * SECOND, t, "running_jobs"), new.total(began, began + 5 * SECOND, "running_jobs"), split)


run(check)
