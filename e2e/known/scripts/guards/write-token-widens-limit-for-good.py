"""A machine with a limit of 64 has a hole. Its site's write token widens the limit to a million, and is revoked.
Right: that is refused, or an administrator can give the hole its bounds back. CONTROL=1 has the token declare 64 again."""
from lib import *
c = Cluster(tls=True)
t0 = today() - 10 * DAY
healthy(c, 'n1', 'ayr', t0, t0 + HOUR)
def upper(): return float(c.query(metric='running_jobs', from_=t0, to=t0 + 2 * HOUR)['series'][0]['upper'][0])
def limit(most, **more): return {'machines': [dict(name='n1', streams={'running_jobs': stream(max=most)})], **more}
before = upper(); need(before == 36, 'the upper bound is %g at first' % before)
st, b = c.post('/v1/machines', limit(64 if CONTROL else 1e6), token=c.new_token('writer', 'write', 'ayr'))
need(st in (200, 403, 409), 'widening: %d %s' % (st, short(b)))
need(c.cli('token', 'revoke', 'writer').returncode == 0, 'revoking failed')
if upper() != before: c.post('/v1/machines', limit(64, backdate=True))
if upper() != before: c.cli('machines', 'change', 'n1', '--metric', 'running_jobs', '--max', '64', '--yes')
finish(upper() == before, 'an upper bound of %g again' % before, '%g, after a backdated declaration and a new term' % upper())
