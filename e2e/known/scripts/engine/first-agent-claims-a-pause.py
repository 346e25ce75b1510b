"""A machine's holds are declared by hand, and it has a load of 8 for an hour. Its agent is of the first version, whose writes this imitates: it states no hold,
and after a stop of 40 minutes its numbers go on as if the machine had been off. Right: the write is refused, or the bounds hold 8.
CONTROL=1 has a later agent declare the machine."""
from lib import *

c, t0, metrics = Cluster(), today() - DAY, ('load', 'free_cpus', 'disk_free')
streams = {metric: {'period': '1m', 'hold': '1m', 'min': 0, 'max': 64} for metric in metrics}
c.declare([{'name': 'm', 'site': 'ayr', 'start': t0, 'streams': streams, **({'feeder': 'agent'} if CONTROL else {})}])
runs = [{'machine': 'm', 'metric': metric, 'epoch': t0, 'seq': seq, 'time': t0 + minute * MINUTE, 'values': [8] * 10}
        for metric in metrics for seq, minute in ((1, 0), (11, 50))]
status, reply = c.request('POST', '/v1/write', {'runs': runs})
need(status == 200 or 'upgrade the agent' in str(reply), 'the write gave %d %s' % (status, reply))
a = c.query(metric='load', from_=t0, to=t0 + HOUR)
finish(contains(a['series'][0], 0, 8), 'bounds around 8', '[%g .. %g], ' % figures(a['series'][0])[1:] + ('complete' if a['complete'] else 'incomplete'))
