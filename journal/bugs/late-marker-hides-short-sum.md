# A twin's late marker hid that a stored sum lacked a series

**Found by** a tester's seeded runs of sums, with twins, stalled shards and kills, while I checked other fixes. One seed showed it in five of five runs, two of them without those fixes.

**Showed as.** After a failed scrape, one twin's sum was stored without a series that waited in a stalled shard. That series came 9 s later, and nothing was retracted: a complete 828,031 for 1,694,250.

**Cause.** The other twin had shown the series' absence and its return. The stalled twin's own marker then came late, and cut that absence short. So its sample no longer lay in a time for which sums had gone without it.

**Fix** (`member.leave`). A late marker inside an absence leaves the end of that absence where it was. That seed and three others then had no wrong cell.

**Test.** `a twin's late marker does not hide that its sum lacked a series`. Before, it waited in vain for the retraction, until it ran out of sockets.

**Cost.** In three seeds, up to 0.5% fewer sums were complete. Runs of one seed differ by about as much.
