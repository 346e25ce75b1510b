"""While some agents have no link, two terms change their period from 1 s to 4 s and back, and the agents are restarted with other periods.
Each is alone, so the archive should have no other machine. The control leaves out the restarts."""
from lib import *
c = Cluster(); seam = floor(now(), 4000) + 12000

def life(name, restarts):
    link = Link(c.ports[0])
    def start(seconds): return agent(c.flags(link), machine=name, spool=name, period="%ds" % seconds, jobs="echo 7")
    running = start(1); need(c.reaches("running_jobs", now(), name), "an agent stored nothing"); link.cut()
    for period, since in ("4s", seam), ("1s", seam + 12000):
        c.do("machines", "change", name, "--period", period, "--hold", period, "--since", str(since), "--yes")
    for at, seconds in [] if CONTROL else restarts:
        sleep_to(seam + at * 1000); stop(running); running = start(seconds)
    sleep_to(seam + 17000); link.mend()

plans = [[(-4, 2)], [(-5, 2), (-2, 5), (1, 5)], [(-4, 2), (-1, 5)]] * 3
threads = [threading.Thread(target=life, args=("m%d" % i, plan)) for i, plan in enumerate(plans)]
for t in threads: t.start()
for t in threads: t.join()
sleep_to(seam + 40000)
twins = [m["name"] for m in c.machines() if "@" in m["name"]]
finish(not twins, "no other machine", "%d twins; the total is %s" % (len(twins), c.ask("running_jobs", seam + 25000, seam + 35000)))
