"""A spool is lost just as a stream gives way to --series, and an administrator retires the stream. Until the agent has seen
that, the metric counts from neither. The link is cut to hold that moment. CONTROL=1 leaves it up, and waits."""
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
if not CONTROL: link.cut()
c.must("/v1/machines", {"backdate": True, "machines": [{"name": "n1", "streams": {"queued": {"end": begin}}}]})
answer = c.settled("queued", begin, begin + 2000, lambda a: a.holds(8), 90 if CONTROL else 0)
finish(answer.holds(8), "bounds around 8", answer)
