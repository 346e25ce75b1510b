"""A target has rack="a", then rack="b" for five minutes, then rack="a" again. One plain copy takes it. PromQL takes the two stretches of rack="a"
for two series, so a window over both counts the counter twice, or is refused. With CONTROL=1 the label does not come back."""
from lib import *

c, h = Cluster(), History()
for i, t in enumerate(range(T0 + 7300, T0 + 2 * HOUR, 30 * SECOND)):
    h.scrapes('wn1:9100', t, t + 1, [('node_forks_total', {}, 30 * i)], rack='b' if 90 <= i and (i < 100 or CONTROL) else 'a')
old, FORKS = Prometheus(c, h), ['--series', 'node_forks_total{job="node"},min=0,max_series=1']
r = c.copy(old, *FORKS)
need(r.returncode == 0, 'the copy: ' + said(r))
at, bad = T0 + 55 * MINUTE, []
for expr in ('sum(max_over_time(%s[30m]))', 'count(last_over_time(%s[30m]))', 'max_over_time(%s[30m])'):
    expr %= 'node_forks_total{rack="a"}'
    reply = request(old.port, 'GET', '/api/v1/query?' + urllib.parse.urlencode({'query': expr, 'time': spell(at)}))[1]
    truth = float(json.loads(reply)['data']['result'][0]['value'][1])
    r = c.run('eval', expr, '--from', spell(at), '--to', spell(at + SECOND), '--step', '1m', '--format', 'json')
    need(r.stdout or 'two series' in r.stderr, said(r))
    got = [float(json.loads(r.stdout)['series'][0][k][0]) for k in ('lower', 'upper')] if r.stdout else said(r)[:60]
    print(expr, truth, got)
    if not r.stdout or not got[0] - 1e-6 <= truth <= got[1] + 1e-6:
        bad.append('%s is %s for %g' % (expr, got, truth))
finish(not bad, "expected Prometheus's values; %d of 3 differ. %s" % (len(bad), ''.join(bad[:1])))
