"""An exporter sends no length, and dies between two lines. Nothing tells that from a whole reply, so the series
that it had yet to send count as certainly absent. CONTROL=1 has it send a Content-Length."""
from lib import *

PAGE = b'jobs{account="atlas"} 60\njobs{account="cms"} 30\n'
listener = socket.create_server(("127.0.0.1", port()))


def serve():
    while True:
        with listener.accept()[0] as conn:
            conn.recv(65536)
            length = b"Content-Length: %d\r\n" % len(PAGE) if CONTROL else b""
            conn.sendall(b"HTTP/1.0 200 OK\r\n" + length + b"\r\n" + PAGE.splitlines(True)[0])


threading.Thread(target=serve, daemon=True).start()
c = Cluster()
agent(c.flags(), "--scrape", "slurm=http://127.0.0.1:%d" % listener.getsockname()[1], "--series", "jobs,min=0,total_max=100")
need(c.reaches("load", now()), "the agent saved nothing")
begin = floor(now()) + 2000
need(c.reaches("load", begin + 6000), "the agent stopped")
answer = c.ask("jobs", begin, begin + 4000)
finish(answer.holds(90), "bounds around 90", answer)
