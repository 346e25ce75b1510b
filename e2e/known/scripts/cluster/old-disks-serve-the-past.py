"""All three nodes are put back on copies of their disks, and rebooted. A machine was declared and fed after the copies.
Right: they refuse, or answer with every saved reading. CONTROL=1 keeps the latest disks."""
from lib import *
c = Cluster(); c.fill()
c.kill(1, 2, 3)
for i in 1, 2, 3: c.keep_copy(i)
c.start(1, 2, 3); need(c.wait([1, 2, 3], 60), "the nodes did not start again")
c.declare(1, ["late"]); c.write(1, ["late"], 0, 60)
need(until(lambda: c.stored(1, 60) == 1500, 20), "the answer before the fault is not whole")
c.kill(1, 2, 3)
for i in () if CONTROL else (1, 2, 3): c.put_copy_back(i)
c.reboot(1, 2, 3)
c.start(1, 2, 3)
answer = until(lambda: (a := c.ask(1, 60, timeout=2))[0] == 200 and a[1], 40)
finish(not answer or answer["stored"] == 1500, "1500 stored readings, or a refusal", "%(stored)d, with complete=%(complete)s" % answer if answer else "a refusal")
