"""Four machines with agents have a planned term. The cluster is lost, the agents reach the new one, and then the backup is merged into it.

  label   gets a label in a week
  write   likewise, and its agent has a write token
  move    is in its second term, and moves to another site in a week
  period  gets a longer period before the restore

CONTROL=1 plans nothing."""
from lib import *

CASES = "label", "write", "move", "period"


def check():
    old, new = Cluster("old", secure=True), Cluster("new", 1, secure=True)
    name = lambda case: "%s-%s" % (AGENT, case)
    agents = lambda c: [c.agent("--site", "ayr", machine=name(case), token=c.write_token("ayr") if case == "write" else None) for case in CASES]
    running = agents(old)
    until("the machines", lambda: len(old.machines()) == len(CASES))
    t = now() // (5 * SECOND) * (5 * SECOND) + 10 * SECOND
    old.declare({"name": name("move"), "term": 2, "since": t - 3 * SECOND, "labels": {"rack": "7"}})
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
    began = now()
    time.sleep(max(10 * SECOND, t + 23 * SECOND - began) / SECOND)
    sources = new.must("/v1/readings", metric="running_jobs", from_=began, to=now())["sources"]
    heard = {s["machine"] for s in sources if s.get("runs")}
    restored = new.cli("restore", "last", "--merge").returncode == 0
    silent = [case for case in CASES if name(case) not in heard]
    split = [case for case in CASES if any(m["name"].startswith(name(case) + "@") for m in new.machines())]
    return restored and not silent and not split, "expected readings of each machine, and none split; got silent %s, split %s, and a %s restore" % (
        silent, split, "whole" if restored else "failed")


run(check)
