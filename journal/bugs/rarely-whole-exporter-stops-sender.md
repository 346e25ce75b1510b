# An exporter that was whole now and then held up its sender

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** Its sound neighbour had 448 of about 1,020 scrapes after 17 minutes.

**Cause.** Each whole scrape gave the short ones their five minutes again.

**Fix.** That takes a whole scrape with no open one before it.

**Test.** `an exporter that is whole now and then holds up no other`, in `TestEvidence`.
