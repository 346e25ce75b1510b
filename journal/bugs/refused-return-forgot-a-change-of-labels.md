# A refused return forgot when the labels had changed

**Found by** seed 8400511 of the seeded world.

**How it showed.** A retired machine ran again while its site's quota was full, and its agent then got another label. Once there was room, readings counted under the wrong label, in complete totals:
in the seed 40 s of them under the old one, and in the short list those from before the change under the new one.

**Cause.** A change of labels after a machine's end waits for its return. If no return was asked for in that round, the spool took it that the machine had not run, and dropped the change with its date.
But after a refusal it asks only every ten seconds.

**Fix.** The change waits for as long as any source has a reading after the end.

**Tests.** [The list](../../internal/lab/chaos/testdata/label-changes-before-a-refused-return.list) failed on three schedules of three. With the fix it passes, as do the seed and 100 drawn lists that mix a return with quotas, links, labels, sites and periods.
