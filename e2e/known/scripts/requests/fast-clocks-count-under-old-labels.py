"""Two nodes' clocks are a minute fast. An agent with a right clock is restarted with another label. Its term begins by the nodes' time,
and none of its readings may count under the old label meanwhile. CONTROL=1 leaves the clocks alone. This needs Linux on x86-64."""
from lib import *

c = Cluster()
for node in () if CONTROL else (c.p[0], c.p[1]): shift_clock(node, 60)
time.sleep(3)


def ask(end, **more): return c.call(0, "/v1/query", metric="running_jobs", **{"from": end - 2000, "to": end}, **more)


def report(rack, seconds):
    agent = c.begin("agent", "--site", "ayr", "--machine", "n1", "--spool", WORK + "/spool", "--period", "1s",
                    "--running-jobs", "echo 8", "--label", "rack=" + rack)
    end = now() // 1000 * 1000 + 1000 * seconds
    def saved():
        status, answer = c.call(0, "/v1/query", metric="running_jobs", over="count", **{"from": end, "to": end + 60000})
        return status == 200 and answer["stored"] > 0
    need(until(saved, 60, 0.5), "the agent saves readings")
    return agent, end


end(report("a", 2)[0], signal.SIGTERM)
status, answer = ask(report("b", 20)[1], match='{rack="a"}')
least = max([s["lower"][0] or 0 for s in answer["series"]], default=0) if status == 200 else 0
finish(least > 0, "no jobs in the old rack", f"at least {least}")
