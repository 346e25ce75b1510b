"""Seven nodes are in three zones. One zone is lost, and all the other nodes are then restarted together.
Right: they get ready with no operator."""
import os
os.environ.update(ALL="1", ZONES="aaabbcc")
from lib import *
zones = os.environ.get("ZONES", "aabc"); c = Cluster(len(zones), start=False)
c.own = {i + 1: ["--zone", z] for i, z in enumerate(zones)}; c.found(); names = c.fill()
dead = [i for i in c.founders if zones[i - 1] == "c"]; rest = [i for i in c.founders if i not in dead]
c.kill(*dead); time.sleep(38); c.changes(1, 1); need(c.stored(1, 60) == 1440, "no answer beside the dead zone")
group = rest if os.environ.get("ALL") else [3]
for _ in range(20):  # a short freeze passes the lead on
    leader = c.leader(rest)
    if group == rest or (leader == 3) != CONTROL: break
    c.send(signal.SIGSTOP, leader); time.sleep(2); c.send(signal.SIGCONT, leader); time.sleep(3)
else: need(False, "the lead did not move")
need(c.wait(rest, 30), "not ready"); c.changes(1, 1); say("leader:", c.leader(rest))
(c.kill if os.environ.get("KILL") else c.stop)(*group); time.sleep(2); c.start(*group); ok = c.wait(rest, 60)
say("n3:", c.why(3)); status, answer = c.ask(1, 60); wrote = c.try_write(1, names, 60, 1)[0]; declared = c.try_declare(1)
got = f"{sum(map(c.ready, rest))} of {len(rest)} ready; {status}, {wrote}, {declared[0]}"
if not ok: say(short(declared[1])); c.stop(3); c.start(3, flags=["--trust-disk"]); got += f"; ready after --trust-disk at n3: {bool(c.wait(rest, 20))}"
finish(ok and status == wrote == declared[0] == 200, "ready nodes, and 200 for a query, a write and a declaration", got)
