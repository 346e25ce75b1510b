"""One of four nodes is removed. A node of another name then starts on an empty folder, with the key that the removed one had.
Right: it is not let in. CONTROL=1 gives it the key of another cluster."""
from lib import *
c = Cluster(n=4, tls=True)
kept = shutil.copytree(c.cred, c.dir + '/kept', ignore=lambda _, names: [n for n in names if n != 'node.pem'])
r = c.cli('node', 'remove', 'n3'); need(r.returncode == 0, 'the removal failed: ' + r.stderr)
def members(): return [m['name'] for m in json.loads(c.patiently(lambda: c.req('GET', '/v1/nodes'))[1])['nodes']]
need('n3' not in members(), 'n3 is still a member')
if CONTROL:
    kept = c.dir + '/other'
    subprocess.run([c.prog, 'init', kept], check=True, capture_output=True)
c.spawn('serve', '--name', 'stranger', '--data', c.dir + '/stranger', '--credentials', kept, '--listen', '127.0.0.1:%d' % (c.base + 10),
        '--peer-listen', '127.0.0.1:%d' % (c.base + 11), '--peers', 'n0=127.0.0.1:%d' % (c.base + 4))
end = time.time() + 12
while 'stranger' not in members() and time.time() < end: time.sleep(.2)
joined = 'stranger' in members()
finish(not joined, 'that the key admits no node', 'a new member that has it' if joined else 'that')
