"""A local cluster without credentials runs on folders like those of an early version, which have a lock and no file "private".
Right: another user of the machine gets 401. The script needs root, to act as that user."""
from lib import *
need(os.getuid() == 0, 'this needs root, to act as another user')
c = Cluster()
for i in range(c.n):
    c.kill(i)
    if os.path.exists(private := '%s/n%d/private' % (c.dir, i)): os.remove(private)
    c.start(i)
c.ready()
if (child := os.fork()) == 0:
    status = 0
    try: os.setuid(65534); status = c.req('GET', '/v1/machines')[0]
    finally: os._exit(status % 256)
refused = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 401 % 256
finish(refused, 'a refusal of the other user', 'that' if refused else 'none')
