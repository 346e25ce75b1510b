"""One site sends a request at the limits of machines, profiles, bodies, queries, PromQL and waits. It declares and writes while
a node is down, and then asks. Another site writes and asks meanwhile. Each request must be served, or refused for its size.
No node may pass its cap, the node must catch up, and the archive must be backed up. CAP is the GiB of a node."""
from lib import *
import gzip, resource
CAP = float(os.environ.get('CAP', 2))
c = Cluster(cap_gib=CAP, cores=2, tls=True, args=['--retention', 'forever'])
T, MIB = today() - 2 * DAY, 1 << 20
healthy(c, 'n1.troon', 'troon', T, T + HOUR)
ayr, troon = c.new_token('ayr', 'write', 'ayr'), c.new_token('troon', 'write', 'troon')
c.declare([dict(name='n%d' % i, site='ayr', start=T, streams={'load': stream('1s')}) for i in range(2000)] +
          [dict(name='m%d' % i, site='ayr', start=T, streams={'target/a': target(profile=[dict(metric='x')], quota=250_000)}) for i in range(10)])
other, faults = neighbour(c, T, troon), []
def check(what, ok, got):
    print(what, short(got, 170), c.peak, flush=True)
    if not ok: faults.append('%s: %s' % (what, short(got, 170)))
def send(what, path, body, may=(), **k):
    st, b = c.post(path, body, token=ayr, **k)
    check(what, st == 200 or st in may, (st, b[:200]))
    return st == 200
def declare(what, machines, may=()): return send(what, '/v1/machines', {'machines': [dict(m, site='ayr') for m in machines]}, may)
def halving(n, attempt):
    """Finds a size that the node's memory allows, from that of a fixed limit down."""
    while not attempt(n) and not faults: n //= 2
def scrape(machine, samples): return {'runs': [dict(machine=machine, metric='target/a', seq=1, time=T, scrapes=[[dict(metric='x', labels=l, value=1) for l in samples]])]}

c.kill(2)
labels = {'l%d' % i: 'v' * 1024 for i in range(64)}
streams = {('s%d' % i).ljust(255, 's'): stream() for i in range(1024)}
declare('the longest names, and the most labels and streams', [dict(name='w' * 255, labels=labels, streams=streams)])
declare('the shortest and the longest period', [dict(name='periods', streams={'a': dict(period='1ms'), 'b': dict(period='366d')})])
c.declare([dict(name='terms', term=i + 1, site='ayr', labels={'k': str(i)}, streams={'a': stream()}, **{'since' if i else 'start': T + i * MINUTE}) for i in range(1000)])
declare('the most rules', [dict(name='rules', streams={'target/b': target(profile=[dict(pattern='r%04d_[a-z]+' % i) for i in range(1024)])})])
declare('the longest patterns', [dict(name='long', streams={'target/b': target(profile=[dict(pattern='%02dx{990}' % i) for i in range(16)])})])
for i in range(99):
    if not declare("a site's patterns", [dict(name='p%d' % i, streams={'target/b': target(profile=[dict(pattern=str(i) + r'\pL' * 400)])})], [413]): break

send('256 MiB of series', '/v1/write', packed_write(8, T), headers=BINARY)
send('the most labels of a series', '/v1/write', scrape('m8', [{'l%d' % k: '%0120d' % i for k in range(128)} for i in range(500)]))
halving(250_000, lambda n: send('%d samples' % n, '/v1/write', scrape('m9', [{'k': str(i)} for i in range(n)]), [413]))
def readings(n):
    runs = ','.join('{"machine":"n%d","metric":"load","seq":1,"time":%d,"values":[%s1]}' % (i, T, '1,' * 86399) for i in range(n))
    global written; written = n * 86400
    return send('a body of %d MiB' % (len(runs) / MIB), '/v1/write', gzip.compress(('{"runs":[%s]}' % runs).encode(), 1), [413], headers={'Content-Encoding': 'gzip'})
halving(388, readings)

declare('a million machines', [dict(name='k%d' % i, streams={'a': dict(period='1s')}) for i in range(1_000_000)], [413])
for i in range(999):
    if not declare("a site's streams", [dict(name='s%d-%d' % (i, k), streams={'s%d' % j: dict(period='30s') for j in range(1024)}) for k in range(int(20 * CAP))], [413]): break
for i in range(999):
    if not declare("a site's inventory", [dict(name='i%d-%d' % (i, k), labels=labels, streams={'a': stream()}) for k in range(int(50 * CAP))], [413]): break
c.start(2)
check('the return of n2', until(lambda: c.dead() or c.is_ready(2), 120) and not c.dead(), c.fate())

def ask(what, path, nodes=3, **form):
    got = together(nodes, lambda node: c.form(path, node, token=ayr, timeout=120, **form))
    if all(st != 200 for st, _ in got): got.append(c.ask(path, token=ayr, timeout=120, **form))
    check(what, all(st in (200, 429) or b'MiB of memory' in b[:200] for st, b in got), ([st for st, _ in got], got[-1][1][:150]))
    return any(st == 200 for st, _ in got)
def steps(n): return dict(start=T // 1000, end=T // 1000 + n - 1, step=1)
day = dict(metric='load', from_=T, to=T + DAY)
halving(5000, lambda n: ask('groups × %d buckets' % n, '/v1/query', metric='load', by='machine', step='1s', from_=T, to=T + n * SECOND))
halving(10_000_000, lambda n: ask('sources × %d buckets' % n, '/v1/query', nodes=1, metric='load', step='1ms', from_=T, to=T + n))
ask('calendar buckets', '/v1/query', metric='load', step='1mo', tz='Europe/London', from_=T - 40 * 365 * DAY, to=T + DAY)
ask('the longest regular expression', '/v1/query', match='{machine!~"(?:%s){1000}"}' % ('ab' * 124), **day)
ask('the longest match', '/v1/query', match='{machine=~"%s"}' % '|'.join('n%d' % i for i in range(144_000)), **day)
ask('the most labels', '/v1/query', metric='a', by=','.join(['machine', *labels][:32]), from_=T, to=now() + MINUTE)
halving(5000, lambda n: ask('series × %d steps' % n, '/api/v1/query_range', query='load', **steps(n)))
ask('the most steps and selectors', '/api/v1/query_range', query='+'.join('sum(load offset %ds)' % (i + 1) for i in range(32)), **steps(11_000))
halving(11_000, lambda n: ask('the most tokens × %d steps' % n, '/api/v1/query_range', query='sum(load)' + '+1' * 990, **steps(n)))
halving(5000, lambda n: ask('a subquery of %d steps' % n, '/api/v1/query', query='max_over_time(load[%ds:1s])' % n, time=T // 1000 + 5000))
ask('a function of every reading', '/api/v1/query', query='quantile_over_time(0.5, load[1d])', time=T // 1000 + 86400)
ask('a range selector', '/api/v1/query', query='load{machine=~"n1?."}[1d]', time=T // 1000 + 86400)
ask('the most series', '/api/v1/series', **{'match[]': 'x{machine="m9"}'}, start=T // 1000, end=T // 1000 + 60)
ask('the most samples', '/api/v1/query', query='x{machine="m9"}', time=T // 1000 + 1)
st, b = c.req('GET', '/v1/machines', token=ayr)
check('the listing', st in (200, 413), (st, len(b), b[:150]))

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
waits, most = [], int(700 * CAP)
def awaiting(wait): return '/v1/query?' + enc(match='{machine="n1999"}', wait=wait, **day)
def fills_seats(count):
    """Adds long waits, and tells whether a short one then finds no seat. The node may take them in any order, or refuse some as a flood."""
    for _ in range(count):
        waits.append(c.conn()); waits[-1].request('GET', awaiting('10m'), None, {'Authorization': 'Bearer ' + ayr})
    st, b = c.req('GET', awaiting('1s'), token=ayr)
    return st == 429 and b'questions wait at this node' in b
full = fills_seats(most) or until(lambda: fills_seats(50), 60)
seated = c.metric(0, 'lacuna_queries_awaiting_readings')
check('the most waits', full and seated < most, (seated, len(waits)))
for place in 'file', 'nights/':
    r = c.cli('backup', place, timeout=300)
    check('a backup to ' + place, r.returncode == 0, r.stderr[-200:])
check('the other site', not other.stop().failed, other)
c.kill(0)
for metric, want in ('load', written), ('target/a', 10):
    st, b = c.ask(metric=metric, over='count', node=2, from_=T, to=T + DAY)
    check('the count of ' + metric, st == 200 and json.loads(b)['stored'] == want, b)
finish(not faults and not c.oom, 'nodes that live, serve and are backed up', '%s; the peaks were %s MiB' % (faults[:3] or 'that', c.peak))
