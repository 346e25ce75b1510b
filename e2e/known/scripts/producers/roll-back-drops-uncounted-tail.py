"""An agent with a write token and no link gets --series y, and later another label. The link returns, and y is rightly a hole. The disks are
then rolled back, and y is a complete 0 until lost-terms.json is applied. CONTROL=1: no roll-back."""
from lib import *
c = Cluster(tls=True); link = Link(c.ports[0]); flags = c.flags(link, c.write_token()); exporter = Exporter("x 1\ny 1\nw 1\n")
folders, p = [path("c-n%d" % i) for i in range(3)], None
def run(metrics, g):
    global p
    if p: stop(p)
    selectors = [f for m in metrics for f in ("--series", m + ",min=0,max=8,max_series=1")]
    p = agent(flags, "--scrape", "node=http://" + exporter.address, "--label", "g=" + g, *selectors, period="2s"); time.sleep(14)
run("wx", "0")
for n in c.nodes: n.send_signal(signal.SIGSTOP)
for f in folders: subprocess.run(["cp", "-a", f, f + "x"], check=True)
for n in c.nodes: n.send_signal(signal.SIGCONT)
link.cut(); t = floor(now(), 2000) + 6000; run("wxy", "0"); run("wxy", "1"); link.mend(); time.sleep(25)
need(c.ask("y", t, t + 6000, then="avg").holds(1), "wrong already")
if not CONTROL:
    link.cut(); c.stop()
    for f in folders: shutil.rmtree(f); os.rename(f + "x", f)
    c.args += ["--trust-disk"]; c.start(); link.mend(); time.sleep(40)
a = c.ask("y", t, t + 6000, then="avg")
finish(a.holds(1), "bounds around 1", a)
