# A restart forgot an exporter's word

**Showed as.** The zero of a failed collector of Slurm was a complete 0, if it was a plain stream's first sample and the relay was restarted after the health series had come.

**Cause.** The word was kept in memory until a stream was known, and only for the rules that the relay had then.

**Fix.** The spool keeps the latest 1,024 failed scrapes of each collector, whatever the rules are. Each sample of a plain stream is checked against them.

**Test.** `TestAnExportersWordOutlastsARestartAndOtherRules`. It fails without the fix.
