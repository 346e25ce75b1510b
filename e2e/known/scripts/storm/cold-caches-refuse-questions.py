"""Three nodes of one core are stopped and started, and then asked for weekly totals at half the rate that they answered before.
Each should be answered. The control leaves out the restart."""
from lib import *
DAYS = 30
c = Cluster(); c.run('sim', 'load', '--machines', '4000', '--days', str(DAYS), '--metrics', 'load')
count = itertools.count()

def ask(_=0, timeout=10):
    i = next(count); first = today() - (7 + i * 7 % (DAYS - 7)) * DAY - (i * 61 % 3600) * SECOND - 7
    status, body = c.ask(node=i % 3, timeout=timeout, metric='load', from_=first, to=first + 7 * DAY, step='1h', by='site', detail='summary')
    return status, body[:300]

def capacity():
    began = time.time(); got = sum(together(6, lambda _: [ask(timeout=60)[0] for _ in range(20)]), [])
    return got.count(200) / (time.time() - began)

capacity(); time.sleep(2); most = capacity()
if not CONTROL:
    for i in range(3): c.kill(i, signal.SIGTERM)
    for i in range(3): c.start(i)
    c.ready()
calls = phase(15, wide=(most / 2, ask))['wide']
finish(not failed(calls), 'an answer to each question', describe(calls))
