# Two names of one history never count together

**The problem.** Copies and restores make second names: `NAME@TIME`, `NAME@START` and `JOB@DATE`. A declaration that would double one is refused, but a restore cannot be refused machine by machine. It gave a complete 16 for 8.

**Chosen.** Questions settle it (`catalog/yielding.go`), as they do for voids. The junior name gives up the time in which a senior has the same source, so no order of events matters.

| where they overlap | why |
|---|---|
| same site and labels: the junior does not count | the answer stays complete |
| other labels: the junior is a tail | a copy leaves just such a hole on purpose, and hiding it would give a complete 0 under the other label |
| the senior's time is retracted: the junior counts | that is how a restore has always made room for a split |

**What we got wrong.** We first covered only a copy's histories, which mended the known case. A test that copies each machine at random into two archives and restores one into the other then still failed for at least six of its first eleven machines:

1. A restore's own splits doubled too, even with the same flags on both sides. It retracted only streams of the same name, and not in terms that it took for later ones. Splits are juniors now.
2. The archive did not know a split's machine if that took none of the backup's terms. The restore now gives it the identity all the same.
3. A junior target's last scrape was held into the senior's time. That was 1 of 150 machines.
4. One target had two names in neighbouring terms, and its hold crossed the seam. That was 1 of 400.

The next 500 machines passed. An old test then showed that two machines from backups of the first format can share an identity, so those prove no split.

**Kept.** Declarations that would double a history are still refused. During an upgrade that is the only guard, and a refusal with its mend is kinder than a silent tail.

**`NAME@SITE`** is also the name of a second machine that really shares a name at one site, so questions cannot settle it. A restore that would put it beside `NAME` asks first (`backup/sitenames.go`).

**Limits.** A machine that was copied under a name of the user's choice is another machine. A split of an earlier version whose machine took no term is known only by its retractions (`catalog/oldsplits.go`).
Those prove nothing, so it is a tail and not hidden. [Without any, it still counts twice](two-truths/records-that-earlier-versions-lack.md).
Where the senior is only a hole, the junior's readings stay hidden until the senior is voided there.
