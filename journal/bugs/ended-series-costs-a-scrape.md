# Five minutes after a series of a sum had ended, a whole scrape was dropped

**Found by** a tester of the relay at b750d412, with a real Prometheus of four shards and no fault. Each of eight machines had a hole of one scrape. f8b9c46 has it too.

**Cause.** When a sum forgot a member, it gave up every scrape that was not yet whole, lest one that lacked this member should pass. That took in the scrape whose first request had just come.

**Fix** (`relay/sum.go`, `release`). A scrape goes on waiting if the member had ended before it, and not by a failure.

**Test.** `no scrape is lost as a series that has ended is forgotten`, in `heirs_test.go`. The tester's script holds. The reloads there allowed this hole in each phase, and no longer do. With one sender, the seeded histories lose 150 right sums of 35,000, where they lost 690.

That stricter test showed one more. After a restart, a series that came before its `up` passed for that of a dead sibling without labels, which cost a scrape. It now keeps its target (`targetAfter`).
