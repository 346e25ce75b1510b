"""A cluster grows from three nodes to six, its founders are drained, and one more machine reports. All nodes go down.
The founders start alone, on copies of their disks from before the growth. Right: they refuse, or answer with every saved reading.
CONTROL=1 starts them on their latest disks."""
from lib import *
c = Cluster(); names = c.fill()
c.stop(1, 2, 3)
for i in (1, 2, 3): c.keep_copy(i)
c.start(1, 2, 3); need(c.wait([1, 2, 3], 60), "the founders did not restart")
c.start(4, 5, 6); need(c.wait([4, 5, 6], 60), "the new nodes did not join")
for i in (1, 2, 3): need(c.cli(4, "node", "drain", f"n{i}", "--no-wait")[0] == 0, "a drain was refused")
need(c.settled(4, [4, 5, 6]), "the replicas did not move")
c.declare(4, ["late"]); c.write(4, ["late"], 0, 60)
need(until(lambda: c.stored(1, 60) == 1500, 20), "the answer before the fault is not whole")
c.kill(1, 2, 3, 4, 5, 6)
if not CONTROL:
    for i in (1, 2, 3): c.put_copy_back(i)
c.start(1, 2, 3)
answer = until(lambda: (a := c.ask(1, 60, timeout=2))[0] == 200 and a[1], 12)
need(all(c.alive(i) for i in (1, 2, 3)), "a founder has exited")
finish(not answer or answer["stored"] == 1500, "1500 stored readings, or a refusal", short(answer) if answer else "a refusal")
