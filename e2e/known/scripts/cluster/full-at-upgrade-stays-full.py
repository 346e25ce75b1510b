"""Three nodes start on disks with no free byte and no room held back, as after an upgrade of full disks from the first version. The
retention is shortened. Right: days are deleted. CONTROL=1 leaves 2 MiB free. Needs mount namespaces."""
from lib import *
private_mounts()
c = Cluster(start=False); c.t0 -= 7 * DAY
for i in c.founders: c.small_disk(i, "32m")
c.found(); names = [f"m{k}" for k in range(24)]; c.declare(1, names)
for day in range(10): c.write(1, names, day * 1440, 1440)
c.stop(*c.founders)
for i in c.founders:
    shutil.rmtree(c.data(i) + "/reserve"); os.remove(c.data(i) + "/inventory/ledger.spare"); c.fill_disk(i)
    if CONTROL: os.truncate(filler := c.data(i) + "/filler", os.path.getsize(filler) - (2 << 20))
days = lambda: sum(name.endswith(".part") for _, _, names in os.walk(c.data(1)) for name in names)
before = days(); c.start(*c.founders); need(until(lambda: c.call(1, "/v1/ready")[0], 10), "n1 did not start"); time.sleep(3)
c.cli(1, "retention", "set", "2d", "--yes", timeout=15)
deleted, got = until(lambda: days() < before, 15), f"{days()} of {before} files"
if not deleted:
    need("free 2 MiB" in c.cli(1, "status")[1], "lacuna status names no step")
    for i in c.founders: os.truncate(filler := c.data(i) + "/filler", os.path.getsize(filler) - (2 << 20))
    need(c.cli(1, "retention", "set", "2d", "--yes")[0] == 0 and until(lambda: days() < before, 30) and c.wait(c.founders, 30), "2 MiB did not help")
finish(deleted, "that days are deleted", got)
