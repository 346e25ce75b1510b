"""n1 may keep 128 connections. Twice as many clients each keep one, and ask ten times a second.
Right: each request gets a reply, if only a refusal. CONTROL=1 has 100 clients."""
import random, select
from lib import *
c = Cluster(start=False); c.start(1, prefix=["sh", "-c", 'ulimit -n 512; exec "$0" "$@"']); c.start(2, 3)
need(c.wait(c.founders, 60), "the cluster did not form")
limit, end = int(c.metric(1, "lacuna_connections_limit")), time.time() + 5
need(limit == 128, f"the limit is {limit}")


def client():
    conn, broken = http.client.HTTPConnection("127.0.0.1", BASE + 1, timeout=15), []
    while time.time() < end:
        time.sleep(random.uniform(0, 0.2))
        if conn.sock and select.select([conn.sock], [], [], 0)[0]: conn.close()  # the node has closed it, and nothing was sent
        try: conn.request("GET", "/v1/machines"); conn.getresponse().read(); broken.append(False)
        except (OSError, http.client.HTTPException): conn.close(); broken.append(True)
    return broken


broken = sum(together(*[client] * (100 if CONTROL else 2 * limit)), [])
finish(not any(broken), "a reply to each request", f"{sum(broken)} of {len(broken)} broken")
