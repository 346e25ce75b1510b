"""Four nodes are in the zones a, a, b and c. Zone c is lost, and the other nodes are then rebooted together.
Right: they get ready with no operator. CONTROL=1 reboots only the node of zone b."""
from lib import *
c = Cluster(4, start=False)
c.own = {i + 1: ["--zone", z] for i, z in enumerate("aabc")}; c.found(); names = c.fill()
c.kill(4); rest = [1, 2, 3]
voters = lambda: (r := c.call(1, "/v1/nodes"))[0] == 200 and [n["name"] for n in r[1]["nodes"] if n.get("voter")]
need(until(lambda: voters() == ["n1", "n2", "n3"], 40, 0.5), "the vote did not pass on"); c.changes(1, 1)
group = [3] if CONTROL else rest
c.stop(*group); c.reboot(*group); c.start(*group); ok = c.wait(rest, 15); status = c.ask(1, 60)[0]
got = f"{sum(map(c.ready, rest))} of 3 ready; {status}"
if not ok: c.says(1, "--trust-disk"); follow_advice(c, [1])
c.is_whole(rest, names, 60)
c.start(4); c.is_whole([4, *rest], names, 61)
finish(ok and status == 200, "ready nodes, and 200 for a query", got)
