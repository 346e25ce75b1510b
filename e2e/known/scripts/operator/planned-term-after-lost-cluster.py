"""Machines with agents were changed, or have a planned term. The cluster is lost, and the agents reach the new one before the restore.

  label   gets a label in a week
  write   likewise, and its agent has a write token
  move    is in its second term, and moves to another site in a week
  period  gets a longer period before the restore
  hold    has got a longer hold
  site    has moved to another site
  stream  has retired a stream

The agents wait, and totals are refused until the restore. With AGENTS=released they are the earlier release's, which declare what they
remember: the restore then changes nothing until it is told that each is one machine. Either way, each ends as one machine with all its readings."""
from lib import *

CASES = "label", "write", "move", "period", "hold", "site", "stream"
EARLIER = os.environ.get("AGENTS") == "released"


def check():
    old, new = Cluster("old", secure=True), Cluster("new", 1, secure=True)
    name = lambda case: "%s-%s" % (AGENT, case)
    agents = lambda c: [c.agent("--site", "ayr", machine=name(case), token=c.write_token("ayr") if case == "write" else None,
                                program=released() if EARLIER else None) for case in CASES]
    level = lambda c, at: c.total(at, at + SECOND, "running_jobs")
    running = agents(old)
    until("the machines", lambda: len(old.machines()) == len(CASES))
    t = now() // (5 * SECOND) * (5 * SECOND) + 10 * SECOND
    changed = lambda case, **change: {"name": name(case), "term": 2, "since": t - 3 * SECOND, **change}
    old.declare(changed("move", labels={"rack": "7"}), changed("site", site="troon"), changed("hold", streams={"running_jobs": {"hold": "6s"}}),
                {"name": name("stream"), "streams": {"load": {"end": t - 3 * SECOND}}})
    old.declare(*[{"name": name(case), "term": 2, "since": t + 7 * DAY, "labels": {"gpu": "l4"}} for case in ("label", "write")],
                {"name": name("move"), "term": 3, "since": t + 7 * DAY, "site": "troon"},
                {"name": name("period"), "term": 2, "since": t + 15 * SECOND, "streams": {"running_jobs": {"period": "5s", "hold": "5s"}}})
    truth = 10 * len(CASES)
    until("the readings", lambda: level(old, t + SECOND).complete)
    old.do("backup", "last")
    for agent in running:
        stop(agent)
    old.down()
    agents(new)
    if EARLIER:
        until("the agents", lambda: len({m["name"] for m in new.machines()}) == len(CASES))
    else:
        until("the waits", lambda: new.must("/v1/cluster").get("waits"))
    time.sleep(max(0, t + 18 * SECOND - now()) / SECOND)
    if EARLIER:
        before = new.machines()
        refused = new.cli("restore", "last", "--merge")
        if refused.returncode == 0 or "--one-machine" not in refused.said or new.machines() != before:
            return False, "expected a refusal that changes nothing; got %s" % refused.said
    elif new.machines() or "--no-restore-of" not in str(level(new, now()).said):
        return False, "expected the agents to wait; got %s" % level(new, now())
    done = new.cli("restore", "last", *(["--merge", "--one-machine", "*"] if EARLIER else []))
    if done.returncode:
        return False, "the restore failed: %s" % done.said
    new.do("machines", "vouch", "--yes")
    after = now() // (5 * SECOND) * (5 * SECOND) + 5 * SECOND
    until(None, lambda: level(new, after).complete, 45)
    names, past, present = {m["name"] for m in new.machines()}, level(new, t + SECOND), level(new, after)
    troon = new.total(t + SECOND, t + 2 * SECOND, "running_jobs", match='{site="troon"}')
    right = len(names) == len(CASES) and all(got.complete and got.lower == want for got, want in ((past, truth), (present, truth), (troon, 10)))
    return right, "expected %d machines and a complete %d; got %d, %s before the backup, of which troon has %s, and %s now" % (
        len(CASES), truth, len(names), past, troon, present)


run(check)
