"""One site sends the largest scrapes and days that the limits allow, partly while a node is down, and asks about them in every way.
Another site writes and asks meanwhile. No node may pass its cap, the node must catch up, and the archive must be backed up.
CAP is the GiB of a node, and SIZE multiplies the targets and the days of churn."""
from lib import *
import base64, random
CAP, SIZE = float(os.environ.get('CAP', 2)), int(os.environ.get('SIZE', 1))
c = Cluster(cap_gib=CAP, cores=2, tls=True)
DAYS = 3 * SIZE
T = today() - (DAYS + 1) * DAY
dice = random.Random(1)
def sample(metric, k): return '{"metric":"%s","labels":{"k":"%s"},"value":1}' % (metric, k)
def text(size): return base64.b64encode(dice.randbytes(size * 3 // 4)).decode()
def longest(i): return [sample('longest', text(16000)) for _ in range(2050)]                    # 32 MiB of series that do not shrink
def daily(i): return [sample('daily', text(240)) for _ in range(20000)]                          # nine of these are a day's quota
def names(i): return [sample(('m%d_%d_' % (i, j)).ljust(240, 'x'), 1) for j in range(20000)]     # each series is a metric of its own
def jobs(i): return [sample('job', 7500 * i + j) for j in range(7500)]
TARGETS = [(longest, 1)] * 2 * SIZE + [(daily, 9)] * SIZE + [(names, 4), (jobs, 24 * DAYS)]
c.declare([dict(name='m%d' % m, site='ayr', start=T, streams={'target/a': target('1h')}) for m in range(len(TARGETS))])
healthy(c, 'n1.troon', 'troon', T, T + HOUR)
ayr, troon = c.new_token('ayr', 'write', 'ayr'), c.new_token('troon', 'write', 'troon')

other, faults = neighbour(c, T, troon), []
def check(what, ok, got):
    print(what, short(got, 120), c.peak, flush=True)
    if not ok: faults.append('%s: %s' % (what, short(got, 120)))
def send(part):
    for m, (scrape, n) in enumerate(TARGETS):
        for i in range(n):
            if (i + m) % 2 != part or c.oom: continue
            body = '{"runs":[{"machine":"m%d","metric":"target/a","seq":%d,"time":%d,"scrapes":[[%s]]}]}' % (m, i + 1, T + i * HOUR, ','.join(scrape(i)))
            st, b = c.post('/v1/write', body.encode(), token=ayr)
            if st != 200: check('a write of ' + scrape.__name__, False, b)
send(0); c.kill(2); send(1); c.start(2)
check('the return of n2', until(lambda: c.dead() or c.is_ready(2), 120 * SIZE) and not c.dead(), c.fate())

span, seconds = dict(from_=T, to=T + DAYS * DAY), dict(start=T // 1000, end=T // 1000 + DAYS * 86400)
questions = [('/api/v1/labels', seconds), ('/api/v1/query_range', dict(query='count({__name__=~"m.*"})', step=3600, **seconds))]
for metric in ('longest', 'daily', 'job'):
    questions += [('/v1/query', dict(metric=metric, **span, **more)) for more in ({}, dict(over='max'), dict(by='k'))]
    questions += [('/api/v1/query_range', dict(query=q % metric, step=3600, **seconds)) for q in ('sum(%s)', 'topk(1, %s)')]
    questions += [('/api/v1/series', {'match[]': metric, **seconds}), ('/v1/readings', dict(metric=metric, from_=T, to=T + DAY, match='{machine=~"m.?[0-3]"}'))]
for path, form in questions:
    got = [st for st, _ in together(3, lambda node: c.form(path, node, token=ayr, **form))]
    # A stream of readings that has begun can only break off.
    check('%s %s' % (path, short(form, 70)), set(got) <= {200, 413, 422, 429} | ({0} if path == '/v1/readings' else set()), got)
for place in ('file', 'nights/'):
    r = c.cli('backup', place, timeout=200 * SIZE)
    check('a backup to ' + place, r.returncode == 0, r.stderr[-200:])
other.stop()
check('the other site', not other.failed, other)
c.kill(0)
st, b = c.ask(metric='target/a', over='count', node=2, **span)
check('the count', st == 200 and json.loads(b)['stored'] == sum(n for _, n in TARGETS), b)
finish(not faults and not c.oom, 'nodes that live, serve and are backed up', '%s; the peaks were %s MiB' % (faults[:3] or 'that', c.peak))
