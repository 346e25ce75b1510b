"""A machine reports at most every 5 minutes, and has a hole. Its site's write token shortens that interval to 30 s, and is revoked.
Right: that is refused, or an administrator can give the hole its count back. CONTROL=1 has the token declare 5 minutes again."""
from lib import *
c = Cluster(tls=True)
t0 = today() - 10 * DAY
def machine(interval): return dict(name='n1', site='ayr', start=t0, streams={'running_jobs': stream(hold='5m', interval=interval)})
c.declare([machine('5m')])
c.write([dict(machine='n1', metric='running_jobs', seq=1, time=t0, values=[8])])
def missing(): return c.query(metric='running_jobs', from_=t0, to=t0 + HOUR, over='count')['missing']
before = missing(); need(before < 20, 'at first %g readings are missing' % before)
st, b = c.post('/v1/machines', {'machines': [machine('5m' if CONTROL else '30s')]}, token=c.new_token('writer', 'write', 'ayr'))
need(st in (200, 403, 409), 'shortening: %d %s' % (st, short(b)))
need(c.cli('token', 'revoke', 'writer').returncode == 0, 'revoking failed')
if missing() != before: c.post('/v1/machines', {'backdate': True, 'machines': [machine('5m')]})
finish(missing() == before, '%g missing readings again' % before, '%g, after a backdated declaration' % missing())
