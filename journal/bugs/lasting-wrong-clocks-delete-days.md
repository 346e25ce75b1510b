# Wrong clocks that lasted deleted days within the retention

**Found by** an audit of the manual's caveats against the promises. The manual stated it as a rule.

**How it showed.** In the test of the steady time, all clocks went a year ahead and stayed there. After a week the jump counted for expiry, which
deletes every reading for good, with no word from anybody. A jump of three days took three days. It was not run on real nodes, since it needs days of uptime.

**Cause.** That a jump had lasted was taken for proof that it was right. A wrong time server lasts as long as nobody looks.

**Fix.** Expiry never makes up a lag of a day or more by itself; only `lacuna clock confirm` does. The archive keeps a day more than its retention, so
a smaller error deletes nothing that it should have. `lacuna status` warns from that lag on, where it had waited for two days.

**Tests.** `TestClocksThatAreADayAheadNeverCountForExpiryUnconfirmed` fails without the fix. Two older tests of `inventory/steady` pinned the week,
and now expect that the lag stays. Real nodes that were restarted two days ahead gave the warning, and the horizon moved by two days at the confirmation.

**Weighed.** Waiting for the whole retention needs no operator, but then deletes true readings just the same, if only the nodes' clocks are wrong.

**Cost and limits.** A cluster that was off for a day or more keeps that much longer until it is confirmed. The horizon still moves with the running
time, so its disks hold no more days of running than before. If the clocks had been behind and were set right, the disks grow by that much unless somebody heeds the warning.
A node of an earlier release makes up the lag after a week, and the others follow it.

**Smaller jumps added up.** Six jumps of ten hours, two days apart, brought expiry on by all 60 hours. Nodes keep the sum of what they have made up
since the last confirmation, and stop short of a day. Steps back are taken off it. `TestSmallerJumpsDoNotAddUpToADayForExpiry` failed before.
This too needs days of uptime, and was not run on real nodes. The sum is a new field, `made_up`, in the clock's file and reports; it is saved only once
feature set 2 is on. A cluster that is off every night keeps more days than it must, until it is confirmed.
