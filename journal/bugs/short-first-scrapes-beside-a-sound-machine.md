# Totals lacked a machine of which only reports had come

**Found by** the seeded world.

**Showed as.** Complete totals of a plain `--metric` without the machine, for over a minute.

**Cause.** The stream was only made due once the rest of the scrape had had a minute.

**Fix.** Whole scrapes of the same job, a hold later, show sooner that it will not come.

**Test.** The list of that name, and `TestOnsets`.
