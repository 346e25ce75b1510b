"""One of four nodes falls silent, and is drained. Just as its first seats change hands, another node crashes, and starts again on its own
sound disk. Right: queries succeed, although the former holder stays away. CONTROL=1 lets the moves end before the crash."""
from lib import *
c = Cluster(founders=4); c.fill()
leader = c.leader()
gone, crashing, _ = (i for i in c.p if i != leader)
c.send(signal.SIGSTOP, gone)
need(c.cli(leader, "node", "drain", f"n{gone}", "--no-wait")[0] == 0, "the drain was refused")
need(until(lambda: "moved a replica" in c.log(leader), 30, 0.0002), "no seat moved")
if CONTROL: need(c.settled(leader, set(c.p) - {gone}), "the moves did not end")
c.kill(crashing); c.start(crashing)
answered = until(lambda: (a := c.ask(leader, 60, timeout=1))[0] == 200 and a[1]["stored"] == 1440, 23, 0.5)
said = [c.why(i) for i in c.p if i != gone]
finish(answered, "1440 stored readings", "them" if answered else "no answer, and a node says " + next((s for s in said if "hand over" in s), said[0]))
