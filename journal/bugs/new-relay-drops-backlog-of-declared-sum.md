# A first relay left out the early sums of a backlog

**Found by** a tester of the fixes to producers. f8b9c46 stored them.

**Showed as.** A machine was declared beforehand. A first relay got an hour's backlog of a sum in which one series began after 50
minutes, and 300 of 354 sums were a hole.

**Cause.** A lost spool may have taken some parts of a sum, so a relay begins with the first scrape that has every series heard in its
first minute. It made an exception only for a source that it had declared itself.

**Fix.** The exception holds wherever the archive has heard of no other spool (`spool/first.go`): it has no reading of the source, and
the machine has no `feeder`. A relay that sums sets the feeder when it first meets the archive, since its first sum is saved
only 6 seconds later. Sums that wait for this answer do so for as long as the link is down, and not just for 10 minutes. Those that were
numbered before the answer are retracted only once it has come, and shows another spool.

**Rejected, by reading.** Counting only series that begin within a minute of the first, or taking the order of samples in a request
as proof that a series had just begun: samples may come in any order, and either would store half a sum after a lost spool.

**Tests.** In the relay's `TestStories`, `a first relay stores the backlog of a sum that was declared beforehand` fails without the
exception. `a spool that is lost before its first sum leaves no half of one` and the two stories after it fail without the feeder and
the question about readings. `a first relay without a link keeps its sums when a series begins` fails without the wait for the answer.

**Cost and limits.** One declaration for the machines with sums, and one question for each 16 that were declared beforehand. A spool's
source has two more flags and a span. A stream that was declared beforehand on a machine which an agent feeds still gets the hole. A spool that is
lost before it has ever reached the archive leaves no trace, as before.
