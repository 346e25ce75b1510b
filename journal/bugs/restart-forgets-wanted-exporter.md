# A restart made a relay forget that an exporter is wanted

**Found by** a review of the relay's last mend before its release, and then shown on the real program.

**Showed as.** 103 of 200 acknowledged scrapes were stored, after a restart in a backlog whose queue with the selected series was 75 s late.

**Cause.** Scrapes of an exporter that had given no selected series were forgotten for room after a minute. Only memory knew that it had given one. A dead target's `up` also passed for proof that the sender had gone on.

**Fix.** That is stored with the exporter, and one from an older spool counts as wanted. Only whole scrapes show that a sender has gone on, and nothing makes room while a queue is heard that is behind it.

**Test.** `an exporter is still wanted after a restart, though its selected series are late` and `no scrape makes room while a queue is heard that is behind it`, in `TestEvidence`.
