"""n3 falls silent, as in a power cut: it refuses no connection. Two seconds later n1 reboots, and starts again on its own sound disk.
Two sound replicas of every shard run. Right: queries succeed without an operator, at the latest once n3 has been silent for 33 s.
CONTROL=1 leaves n3 running."""
from lib import *
c = Cluster(); names = c.fill()
if not CONTROL: c.send(signal.SIGSTOP, 3)
time.sleep(2); c.kill(1); c.reboot(1); c.start(1)
answered = until(lambda: (a := c.ask(2, 60, timeout=1))[0] == 200 and a[1]["stored"] == 1440, 31, 0.5)
need(c.alive(1) and c.alive(2), "a node has exited")
got = "them" if answered else "no answer, and n1 says " + c.why(1)
if not answered: c.says(1, "--trust-disk"); follow_advice(c, [1])
c.is_whole([1, 2], names, 60)
c.send(signal.SIGCONT, 3); c.is_whole([3, 1, 2], names, 61)
finish(answered, "1440 stored readings", got)
