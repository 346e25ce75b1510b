# A copy passed on a label that a relay does not

**Showed as.** A complete 8 became 8 to 108 after a copy of the same scrapes with the same flags.

**Cause.** The copy gave a machine a `--pass-label` that only its `--series` had. The relay's time then seemed to have the wrong labels, and got a second name as a hole.

**Fix.** That survey is deleted.

**Test.** The story `label-of-a-series-is-not-passed`.
