# A first relay leaves out the early sums of a backlog (open)

**Found by** a tester of the fixes to producers. f8b9c46 stored them.

**Shows as.** A machine is declared beforehand. A first relay gets an hour's backlog of a sum in which one series begins after 50
minutes, and 300 of 354 sums are a hole.

**Cause.** A lost spool may have taken some parts of a sum, so a relay begins with the first scrape that has every series heard in its
first minute. It makes an exception only for a source that it has declared itself.

**Tried, and undone.** The exception was widened to wherever the archive had no reading of the source and the machine no `feeder`, which a relay
then named. That stored the backlog. But a relay without a link leaves neither, so after its spool was lost the next
[stored part of a sum as complete](lost-spool-of-cut-off-relay-stores-part.md). Both cases give the relay the same requests and the same archive,
so no rule gets both right. A hole is the lesser fault.

**Rejected, by reading.** Counting only series that begin within a minute of the first, or taking the order of samples in a request
as proof that a series had just begun: samples may come in any order, and either would store half a sum after a lost spool.

**What stays of the attempt.** Sums that wait for the archive's answer do so for as long as the link is down, and a relay without a link retracts its first sums
only once the archive has said that the source is not its own. The stories that begin with `a first relay` show both.

## Why no fix exists

Both histories begin with the same declaration, and end with a new relay that gets one request: `a` at 4 for an hour, and `b` at 1 for its last ten minutes.

| before that | the first 50 minutes are truly | f8b9c46 says | the present program says |
|---|---|---|---|
| nothing | 4 | 4, complete | 0 to 64 |
| a relay without a link took the rest of `b`, and its disk was lost | 5 | 4, complete | 0 to 64 |

I ran both on real processes. The archive's listing, with its version, and its readings, with their holes, were the same in both, byte for byte.
They must be: the first relay's only effects were its spool, which is gone, and a 204, which the sender does not pass on. It neither wrote nor inquired.
So the new relay has the same request, spool and archive, and whatever it stores in one history it stores in the other. No figure is true in both.
f8b9c46 is right in the first only by being wrong in the second.

The histories can be made to differ only by changing what a relay promises. I weighed these, and built none:

- **Answer 503 until the archive has recorded the spool.** A lost spool would always leave a trace. But a relay whose disk is replaced during an outage would take nothing,
  and its sender would drop samples once its own buffer ran out. That loses more, of every metric, and ends what a relay is for.
- **Trust scrapes that are later than the spool.** That saves no backlog, and is wrong when a sender fails over to a relay that has long been running.
- **Trust a series that begins long after the others.** A sender's shards can be any time apart in a backlog, so every limit has a second history beyond it.
- **Store the sums, and retract them.** Answers would be as wide, and a sender that repeats a part would retract whole sums that the lost relay had stored.
