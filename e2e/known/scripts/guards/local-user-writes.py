"""Nodes without credentials, and a relay without a secret, run on a shared machine. They name one other user.
Right: that user reads and writes, but does not administer. A third gets a refusal that names the flag, and after which a sender tries again.
The script needs root, to act as other users."""
from lib import *
need(os.getuid() == 0, 'this needs root, to act as other users')
GUEST, STRANGER = 65533, 65534
c = Cluster(args=['--allow-user', str(GUEST)])
t0 = today() - DAY
healthy(c, 'n1', 'ayr', t0, t0 + HOUR)
RELAY = 10
c.spawn('relay', '--url', c.url(0), '--site', 'ayr', '--interval', '30s', '--metric', 'x', '--spool', c.dir + '/spool',
        '--listen', '127.0.0.1:%d' % (c.base + RELAY), '--allow-user', str(GUEST))
end = time.time() + 60
while c.req('GET', '/metrics', node=RELAY)[0] != 200:
    need(time.time() < end, 'the relay does not listen'); time.sleep(.1)

def attempts(user, slot):
    answer, tell = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.setgroups([]); os.setgid(user); os.setuid(user)
            reading = dict(machine='n1', metric='running_jobs', seq=121 + slot, time=t0 + HOUR + 30000 * slot, values=[63])
            replies = [c.req('POST', '/v1/write', {'runs': [reading]}), c.req('GET', '/v1/machines'), c.req('GET', '/v1/tokens'),
                       c.req('GET', '/v1/ready'), c.req('POST', '/api/v1/write', b'\0', {'Content-Type': 'application/x-protobuf', 'Content-Encoding': 'snappy'}, node=RELAY)]
            os.write(tell, json.dumps([[status, b'--allow-user' in body] for status, body in replies]).encode())
        finally: os._exit(0)
    os.close(tell); os.waitpid(child, 0)
    return json.loads(os.read(answer, 1000)) + [c.query(metric='running_jobs', from_=t0, to=t0 + 2 * HOUR)['stored']]

got = attempts(STRANGER, 1), attempts(GUEST, 0)
want = ([[401, True], [401, True], [403, False], [200, False], [503, True], 120],
        [[200, False], [200, False], [403, False], [200, False], [204, False], 121])
finish(got == want, str(want), str(got))
