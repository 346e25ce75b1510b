"""A spool is lost just as a stream gives way to --series, and an administrator retires the stream while the link is cut.
A bare end would leave the metric to neither, so it is refused. The command begins a term too, in which the series count."""
from lib import *

c, scrape = Cluster(), exporter(b"queued 8\n")
link, first = Link(c.ports[0]), floor(now()) - MINUTE
c.must("/v1/machines", {"backdate": True, "machines": [
    {"name": "n1", "site": SITE, "start": first, "streams": {"queued": {"period": "1s", "hold": "1s"}}}]})  # as the lost spool left it
agent(c.flags(link), *scrape, "--series", "queued")
need(c.reaches("load", now()), "the agent saved nothing")
begin = floor(now()) + 2000
need(c.reaches("load", begin + 3000), "the agent stopped")
need(until(lambda: "machines retire" in log("agent"), 20), "the agent did not ask for the retirement")
link.cut()
end = {"backdate": True, "machines": [{"name": "n1", "streams": {"queued": {"end": begin}}}]}
if c.must("/v1/machines", end, also=(409,)) is None: c.do("machines", "retire", "n1", "--metric", "queued", "--at", str(begin), "--yes")
seam = c.machines()[-1].get("since", begin)
sleep_to(seam + 3000)
for start in begin, seam:
    if not (answer := c.ask("queued", start, start + 2000)).holds(8): finish(False, "bounds around 8", answer)
link.mend()


def latest(): return c.ask("queued", (t := floor(now())) - 4000, t - 3000)


finish(until(lambda: (a := latest()).complete and a.holds(8), 90), "a complete 8", latest())
