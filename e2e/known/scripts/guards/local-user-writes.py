"""Nodes without credentials run on a shared machine. Another user, who cannot read their folders, sends a reading for a machine.
Right: it is refused. The script needs root, to write as the user nobody. CONTROL=1 gives the nodes credentials."""
from lib import *
need(os.getuid() == 0, 'this needs root, to write as another user')
c = Cluster(tls=CONTROL)
t0 = today() - DAY
healthy(c, 'n1', 'ayr', t0, t0 + HOUR)
def stored(): return c.query(metric='running_jobs', from_=t0, to=t0 + 2 * HOUR)['stored']
need(stored() == 120, 'nothing is stored')
answer, tell = os.pipe()
if (child := os.fork()) == 0:
    try:
        os.setgroups([]); os.setgid(65534); os.setuid(65534); c.token = None
        reading = dict(machine='n1', metric='running_jobs', seq=121, time=t0 + HOUR, values=[63])
        os.write(tell, json.dumps([os.access(c.dir + '/n0', os.R_OK), c.post('/v1/write', {'runs': [reading]})[0]]).encode())
    finally: os._exit(0)
os.close(tell); os.waitpid(child, 0)
reads, st = json.loads(os.read(answer, 1000))
need(not reads and st in (200, 401, 403), 'the other user got %d, and reads the folder: %s' % (st, reads))
finish(stored() == 120, "a refusal of another user's reading", '%d, and %d of them stored' % (st, stored() - 120))
