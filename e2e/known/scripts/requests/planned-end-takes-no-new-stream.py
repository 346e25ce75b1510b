"""A machine is to be retired in a week, and gets a new stream today. Right: it is taken. CONTROL=1 plans no end."""
from lib import *

c = Cluster()
history(c)
if not CONTROL: c.must(0, "/v1/machines", {"machines": [{"name": "m1", "end": today() + 7 * DAY}]})
status, r = c.call(0, "/v1/machines", {"machines": [{"name": "m1", "streams": {"load": {"period": "1s"}}}]})
finish(status != 200, "that the stream is declared", f"{status} {str(r)[:170]}")
