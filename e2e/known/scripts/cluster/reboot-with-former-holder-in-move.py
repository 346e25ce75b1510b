"""One of four nodes is drained. Just as its first seats change hands, it dies, and another node reboots and starts again on its own
sound disk. Right: queries succeed, although the former holder stays away. CONTROL=1 lets the moves end first."""
from lib import *
c = Cluster(founders=4); names = c.fill()
leader = c.leader()
gone, rebooting, _ = (i for i in c.p if i != leader)
need(c.cli(leader, "node", "drain", f"n{gone}", "--no-wait")[0] == 0, "the drain was refused")
need(until(lambda: "moved a replica" in c.log(leader), 30, 0.0002), "no seat moved")
if CONTROL: need(c.settled(leader, set(c.p) - {gone}), "the moves did not end")
c.kill(gone, rebooting); c.reboot(rebooting); c.start(rebooting)
answered = until(lambda: (a := c.ask(leader, 60, timeout=1))[0] == 200 and a[1]["stored"] == 1440, 15, 0.5)
got = "them" if answered else "no answer, and the rebooted node says " + c.why(rebooting)
c.start(gone); c.is_whole([1, 2, 3, 4], names, 60)
finish(answered, "1440 stored readings", got)
