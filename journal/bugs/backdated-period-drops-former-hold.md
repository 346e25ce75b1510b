# A backdated change of period dropped the former hold

**Found by** a tester of the fixes to writes, at 25c83aa.

**How it showed.** `machines change --period 30s --since PAST --backdate`, without `--hold`, began a term with no former hold. A true 8 was a complete 2.

**Cause.** The command compared the former hold with the flag or else with itself, and not with the hold that carries over.

**Fix.** It compares with the hold that the new term will have. A stream with neither kind of hold still sends none, which earlier nodes would refuse.

**Test.** `TestABackdatedPeriodPassesTheFormerHoldOn` failed before.
