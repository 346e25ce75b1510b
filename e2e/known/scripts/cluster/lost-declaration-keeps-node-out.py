"""While one voter is down, a machine is declared and reports. The other two voters lose their disks and reboot, and the cluster goes on without the
declaration. The node that has no vote returns with it, and with the readings. Right: it joins again. CONTROL=1 sends no readings."""
from lib import *
c = Cluster(4); c.fill()
members = need(until(lambda: (r := c.call(1, "/v1/nodes"))[0] == 200 and r[1]["nodes"], 10), "no list of nodes")
voters = [int(n["name"][1:]) for n in members if n.get("voter")]; need(len(voters) == 3, f"the voters are {voters}")
other = next(i for i in c.founders if i not in voters); names = [f"lost{k}" for k in range(8)]
time.sleep(1); c.kill(voters[2]); c.declare(other, names)
if not CONTROL: c.write(other, names, 0, 5)
held = sum(site.startswith("site-lost") for shard in c.shards(other) if f"n{other}" in shard["replicas"] for site in shard.get("sites") or [])
time.sleep(1); c.kill(other, *voters[:2]); c.wipe(*voters[:2]); c.reboot(*voters[:2]); c.start(*voters)
need(until(lambda: c.leader(voters), 20), "no leader")
joined = lambda: "peer is reachable" in c.log(other)[seen:]
for _ in range(3): c.call(voters[2], "/v1/machines", c.machines(["later"]), timeout=2)
seen = len(c.log(other)); c.start(other)
ok = until(joined, 8)
got = "that it does" if ok else c.why(other)
def as_advised(): need(until(lambda: c.wait(c.founders, 3) or follow_advice(c, c.founders, 3), 90), "the advice of /v1/ready did not help")
if not ok:  # the steps of docs/reference/backup.md for a folder that was set aside
    c.says(other, "aside"); c.stop(*c.founders)
    for i in voters: c.keep_copy(i); c.wipe(i)
    c.start(*c.founders); as_advised()
    need((done := c.cli(other, "backup", WORK + "/rescued"))[0] == 0, done)
    c.stop(*c.founders); c.wipe(other)
    for i in voters: c.put_copy_back(i)
    c.start(*c.founders); as_advised()
    need((done := c.cli(other, "restore", WORK + "/rescued"))[0] == 0, done)
    need(c.stored(other, 60) == 1440 + 5 * held, "the rescued readings are missing: " + short(c.ask(other, 60)[1]))
finish(ok, "that the node joins again", got)
