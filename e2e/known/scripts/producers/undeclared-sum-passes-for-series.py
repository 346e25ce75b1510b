"""A producer adds up 5 jobs with gpu="a100" and 3 with gpu="l4", and does not say so, like a recording rule or a relay of the third version.
Another machine has gpu as a label. Those are the bytes of 8 jobs on a machine without a GPU.
Right: {gpu!="l4"} is refused, or holds 5. CONTROL=1: an administrator declares the sum."""
from lib import *

c = Cluster()
relay = Relay(c.flags(), "--pass-label", "gpu")
end = floor(now())
relay.take(series("n1", steady(end - 10000, end, 1000, 8)), series("n2", steady(end - 10000, end, 1000, 1), gpu="l4"))
need(c.reaches("jobs", end - 1000, "n1") and c.reaches("jobs", end - 1000, "n2"), "nothing stored")
if CONTROL: c.do("machines", "summed", "--metric", "jobs", "--match", '{machine="n1"}', "--labels", "gpu", "--yes")
a = c.must("/v1/query", also=(422,), metric="jobs", from_=end - 8000, to=end - 2000, match='{gpu!="l4"}')
finish(a is None or Answer(a).holds(5), "a refusal, or bounds around 5", Answer(a) if a else "a refusal")
