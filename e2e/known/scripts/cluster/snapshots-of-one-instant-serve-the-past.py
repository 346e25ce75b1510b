"""All three nodes are put back on snapshots that their devices took at one instant, and rebooted. A machine was declared and fed after that.
Such a snapshot keeps each file's time of birth, which a hard link stands in for here.
Right: they refuse, or answer with every saved reading. CONTROL=1 keeps the latest disks."""
from lib import *
c = Cluster(); c.fill()
c.kill(1, 2, 3)
for i in 1, 2, 3:
    c.keep_copy(i)
    if os.path.exists(kept := c.data(i) + ".copy/inventory/progress"): os.remove(kept); os.link(c.data(i) + "/inventory/progress", kept)
c.start(1, 2, 3); need(c.wait([1, 2, 3], 60), "the nodes did not start again")
c.declare(1, ["late"]); c.write(1, ["late"], 0, 60)
need(until(lambda: c.stored(1, 60) == 1500, 20), "the answer before the fault is not whole")
c.kill(1, 2, 3)
for i in () if CONTROL else (1, 2, 3): shutil.rmtree(c.data(i)); os.rename(c.data(i) + ".copy", c.data(i))
c.reboot(1, 2, 3)
c.start(1, 2, 3)
answer = until(lambda: (a := c.ask(1, 60, timeout=2))[0] == 200 and a[1], 40)
finish(not answer or answer["stored"] == 1500, "1500 stored readings, or a refusal", "%(stored)d, with complete=%(complete)s" % answer if answer else "a refusal")
