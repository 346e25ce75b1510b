"""100 machines have reported 0 each minute for four days, declared as a relay does it. Another metric is the same, but one reading in 500 is -0.1.
Its daily peak, at steps of an hour, must not take five times as long. CONTROL=1 sends 0.1."""
from lib import *

N, D, rng = 100, 4, random.Random(1)
c, t0 = Cluster(), today() - (D + 1) * DAY
c.declare([{'name': 'm%d' % i, 'site': 's%d' % (i % 20), 'start': t0, 'streams': {m: {'period': '5s', 'hold': '90s'} for m in ('plain', 'marked')}} for i in range(N)])
for metric, mark in ('plain', 0), ('marked', .1 if CONTROL else -.1):
    for k in range(0, N, 20):
        c.write([{'machine': 'm%d' % i, 'metric': metric, 'seq': 1, 'epoch': t0, 'times': [t0 + j * MINUTE + phase for j in range(1440 * D)],
                  'values': [mark if rng.random() < .002 else 0 for _ in range(1440 * D)]} for i in range(k, k + 20) for phase in [rng.randrange(MINUTE)]])
time.sleep(2)  # nodes allow for rounding once they know that all of them can


def took(metric):
    began = time.time()
    c.must('GET', c.path('/v1/eval', expr='max_over_time(sum(%s)[1d:])' % metric, from_=t0 + DAY + HOUR, to=t0 + D * DAY - HOUR, step='1h'))
    return time.time() - began


plain, marked = (min(took(metric) for _ in range(3)) for metric in ('plain', 'marked'))
finish(marked < 5 * plain + .02, 'about the time of the metric with no negative reading', '%.3f s for %.3f' % (marked, plain))
