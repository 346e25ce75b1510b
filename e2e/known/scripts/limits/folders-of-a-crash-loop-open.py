"""Nodes of the fourth version, which FOURTH names, are brought to where they die at each start. That is done in three ways.
This program then starts on their folders, with the same memory. Each node must serve all that was acknowledged, and a backup must succeed."""
from lib import *
need(os.environ.get('FOURTH'), 'FOURTH must name the program of the fourth version')
T = today() - 2 * DAY

# Each way returns how many machines and scrapes were acknowledged, the last slot with a scrape, and that one's sum.
def small_write(c):
    c.declare([dict(name='m%d' % i, site='ayr', start=T, streams={'target/a': target()}) for i in range(32)])
    c.must('/v1/write', packed_write(32, T), headers=BINARY)
    return 32, 32, 0, SERIES

def return_of_a_node(c):
    c.declare([dict(name='db', site='ayr', start=T, streams={'target/a': target()})])
    churn(c, T, 10, 80, 4000)
    c.kill(2, signal.SIGTERM)
    churn(c, T, 2870, 80, 4000, first=10)
    return 1, 2880, 2879, 80

def profiles(c):
    def machine(name, profile): return dict(name=name, site='ayr', start=T, streams={'target/a': target(profile=profile)})
    c.declare([machine('db', [dict(pattern='.*')])])
    churn(c, T, 10, 80, 40)
    for i in range(14):
        c.declare([machine('m%d' % i, [dict(pattern=r'm%d_%d\pL{900}' % (i, j)) for j in range(16)])])
    return 15, 10, 9, 80

def crash_loop(way):
    """Returns a stopped cluster of the fourth version that has died at two starts, and what the way has acknowledged.
    That version's memory depends on the timing of its flushes and collections, so it outlives some folders. Those are made anew."""
    for _ in range(4):
        c = Cluster(cap_gib=1, program=os.environ['FOURTH'])
        healthy(c, 'n1.troon', 'troon', T, T + HOUR)
        c.cap *= 4  # so that they live to acknowledge it all
        acknowledged = way(c)
        for i in range(3): c.kill(i)
        c.cap //= 4
        if dies(c) and dies(c): return c, acknowledged
        c.close()
    need(False, 'the fourth version outlived %s four times' % way.__name__)

def dies(c):
    c.oom = []
    for i in range(3): c.start(i)
    def died(): return c.oom or c.form('/v1/query', metric='running_jobs', from_=T, to=T + HOUR, timeout=1) and c.oom
    has_died = until(died, 90)
    for i in range(3): c.kill(i)
    return has_died

faults, peaks = [], []
for way in small_write, return_of_a_node, profiles:
    c, (machines, scrapes, last, total) = crash_loop(way)
    c.prog, c.oom, c.peak = os.path.abspath(sys.argv[1]), [], [0] * 3
    for i in range(3): c.start(i)
    def check(what, got, want):
        if got != want: faults.append('after %s, %s: %s, and not %s' % (way.__name__, what, short(got, 150), want))
    check('the start', until(lambda: c.dead() or all(map(c.is_ready, range(3))), 120), True)
    for node in range(3):
        def stored(**question):
            st, b = c.ask(node=node, from_=T, to=T + DAY, over='count', **question)
            return json.loads(b)['stored'] if st == 200 else b
        check('the readings at n%d' % node, stored(metric='running_jobs', match='{site="troon"}'), 120)
        check('the scrapes at n%d' % node, stored(metric='target/a'), scrapes)
        st, b = c.ask('/api/v1/query', node=node, query='sum(x{machine=~"m31|db"})', time=T // 1000 + last * 30)
        check('the last scrape at n%d' % node, [r['value'][1] for r in json.loads(b)['data']['result']] if st == 200 else b, [str(total)])
    check('the machines', c.dead() or len(c.machines('{site="ayr"}')), machines)
    check('the status of a backup', c.cli('backup', 'nights/').returncode, 0)
    check('the dead nodes', c.dead(), [])
    peaks.append(max(c.peak))
    c.close()
finish(not faults, 'nodes that start, and serve all that was acknowledged', '%s; the peaks were %s MiB' % (faults[:3] or 'that', peaks))
