# A copy counted several sites as one

**Showed as** a complete 60 for 10.

**Cause.** The old archive told sites apart by a label `site`. The copy moved that to `exported_site`, and gave all machines its own `--site`.

**Fix.** Several values on the selected targets or streams stop the copy before any change, unless it is given `--one-site`. An exporter's own values inside a scrape do not.

**Tests.** The stories `several-sites` and its neighbours.
