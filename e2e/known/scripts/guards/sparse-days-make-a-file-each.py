"""Two machines at each of four sites get one reading a day for 1,000 days, in one request of 17 KB. The nodes are then stopped, so that they write them out.
Right: each makes far fewer files than there are readings. CONTROL=1 puts as many readings into one day."""
from lib import *
from lib import _sv, _text, _uv

def binary_write(runs):
    """Encodes runs (machine, metric, seq, time, step, count, whole value) as the Go client does: see docs/internals/encodings.md."""
    out = [b'LcW\x01', _uv(len(runs)), _uv(0), _uv(sum(r[5] for r in runs)), _uv(0)]
    metrics = []; before = ('', '', 0, 0, 0)
    for machine, metric, seq, at, step, count, value in runs:
        out.append(bytes([(machine != before[0]) | 4 * (step != before[4]) | 16 * (count != 1)]))
        if machine != before[0]: out.append(_text(machine))
        if metric in metrics: out.append(_uv(metrics.index(metric) + 1))
        else:
            out.append(b'\0' + _text(metric))
            if len(metrics) < 32: metrics.append(metric)
        if step != before[4]: out.append(_sv(step))
        out += [_sv(seq - before[2]), _sv(at - before[3])]
        out.append(b'\0' + _sv(value) if count == 1 else _uv(count) + b'\0' + _sv(value) + b'\0' * ((count + 127) // 128))
        before = (machine, metric, seq, at, step)
    return b''.join(out)

c = Cluster(args=['--retention', 'forever'])
t0 = today() - 1000 * DAY
names = ['m%d' % i for i in range(8)]
c.declare([dict(name=n, site='s%d' % (i % 4), start=t0, streams={'x': {'period': '1m'}}) for i, n in enumerate(names)])
c.write([dict(machine=n, metric='x', seq=1, time=t0, step='1m' if CONTROL else '1d', values=[1] * 1000) for n in names])
need(c.query(metric='x', from_=t0, to=today(), over='count')['stored'] == 8000, 'the readings are not stored')
for i in range(3): c.kill(i, signal.SIGTERM)
files = max(sum(name.endswith('.part') for _, _, names in os.walk('%s/n%d' % (c.dir, i)) for name in names) for i in range(3))
need(files > 0, 'nothing was written out')
finish(files < 800, 'under 800 files for 8,000 readings', '%d files' % files)
