"""While n3 is down, n1 and n2 save the readings of a new machine. Then n1 is put back on a snapshot of its disk from before, n2 gets an
empty one, and all three start. Right: they refuse, or answer with every saved reading. CONTROL=1 leaves n1 its latest disk."""
from lib import *
c = Cluster(); c.fill()
c.send(signal.SIGSTOP, 1); time.sleep(0.2); c.keep_copy(1); c.send(signal.SIGCONT, 1)
c.kill(3)
c.declare(1, ["late"]); c.write(1, ["late"], 0, 60)
need(until(lambda: c.stored(1, 60) == 1500, 20), "the answer before the fault is not whole")
c.kill(1, 2); c.wipe(2)
if not CONTROL: c.put_copy_back(1)
c.start(1, 2, 3)
answer = until(lambda: (a := c.ask(1, 60, timeout=2))[0] == 200 and a[1], 20)
need(answer or not CONTROL, "the nodes gave no answer: " + c.why(1))
finish(not answer or answer["stored"] == 1500, "1500 stored readings, or a refusal", short(answer) if answer else "a refusal")
