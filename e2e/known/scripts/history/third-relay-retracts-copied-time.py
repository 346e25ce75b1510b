#!/usr/bin/env python3
"""A relay of the third version gets a backlog whose time lacuna copy has filled, from a Prometheus that scraped a second apart.
It knows no copies, and retracts that time. Right: the time stays complete. CONTROL=1: the relay is of this version."""
import struct
from lib import *


def send(port, times):
    labels = b''.join(field(1, field(1, k) + field(2, v)) for k, v in [(b'__name__', b'node_load1'), (b'instance', b'wn1:9100'), (b'job', b'node')])
    body = field(1, labels + b''.join(field(2, b'\x09' + struct.pack('<d', 8) + b'\x10' + varint(t)) for t in times))
    link = http.client.HTTPConnection('127.0.0.1', port)
    link.request('POST', '/api/v1/write', varint(len(body)) + b'\xfc' + struct.pack('<I', len(body) - 1) + body,
                 {'Content-Encoding': 'snappy', 'Content-Type': 'application/x-protobuf'})
    need(link.getresponse().status == 204, 'the relay takes the backlog')


c = Cluster()
old = Prometheus(c, History().scrapes('wn1:9100', T0, T0 + HOUR, load1(8)))
need(c.copy(old, *STREAM).returncode == 0, 'the copy')
program, port = c.prog if CONTROL else os.environ['THIRD'], c.base + 12
c.spawn('relay', program, 'relay', '--url', c.url, '--site', 'ayr', '--listen', '127.0.0.1:%d' % port, '--spool', c.dir + '/relay', '--interval', '30s', *STREAM)
wait(lambda: request(port, 'GET', '/metrics')[0] == 200, 'the relay listens')
send(port, range(T0 + 10 * MINUTE + SECOND, T0 + 40 * MINUTE, 30 * SECOND))
wait(lambda: 'lacuna_spool_bytes 0' in str(request(port, 'GET', '/metrics')[1]), 'the relay has sent all')
for _ in range(25):
    cell = c.cell('load', T0 + 20 * MINUTE, T0 + 30 * MINUTE)
    if not cell.complete:
        break
    time.sleep(.4)
finish(cell.complete and cell.holds(8), 'expected a complete 8; got %s' % cell)
