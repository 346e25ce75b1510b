# A sender had what the relay never heard

**How it showed.** With `--sender`, totals were complete without a target that lived while the relay was stopped or could not read its sender, if its samples were lost. So they were without a plain stream whose samples were lost behind a filter.

**Cause.** The relay read only the list of present targets.

**Fix.** It [asks a Prometheus server for what that has stored](../reading-a-sender.md#what-a-server-has-stored), and declares what has not come.

**Test.** `TestWhatASenderHasStored`.
