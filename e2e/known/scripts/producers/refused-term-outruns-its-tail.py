"""A metric is added to --series, and the archive refuses the term, since a stream's end is planned for later. The tail that
stands for the metric ends at the first refusal, and grows only a day later. CONTROL=1 plans no end."""
from lib import *

c, scrape = Cluster(), exporter(b"old 1\nadded 8\n")
other = {"period": "1s"} if CONTROL else {"period": "1s", "end": floor(now()) + HOUR}
c.must("/v1/machines", {"backdate": True, "machines": [{"name": "n1", "site": SITE, "streams": {"other": other}}]})
before = agent(c.flags(), *scrape, "--series", "old")
need(c.reaches("load", now() + 2000), "the agent saved nothing")
stop(before)
agent(c.flags(), *scrape, "--series", "old", "--series", "added")


def tails(): return [s["end"] for m in c.machines() for name, s in m["streams"].items() if "/uncounted/" in name]


need(CONTROL or until(tails, 30), "no tail was declared")
begin = floor(now()) + 5000
need(c.settled("old", begin, begin + 2000, lambda a: a.complete and a["stored"], 30)["stored"], "the scrapes stopped")
answer = c.ask("added", begin, begin + 2000)
finish(answer.holds(8), "bounds around 8", answer)
