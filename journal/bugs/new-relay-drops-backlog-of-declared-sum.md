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
