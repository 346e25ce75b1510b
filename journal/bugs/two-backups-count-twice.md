# A restore guessed who a machine is

Also `same-backup-again-counts-twice`, `backup-beside-new-declaration-counts-twice`, `restore-behind-agent-drops-labels`,
`restore-retires-running-machine`, `newer-backup-refused-after-older`, `reused-name-blocks-newer-backup` and `old-backup-revives-retired-machine`.

**Found by** an outside test of backup and restore, at f8b9c46.

**Showed as.** Two backups of one archive, or one restored twice, gave a complete 20 for a machine that ran 10. Other orders left a
machine out with all its readings, ended one that ran on, or brought back one that had expired.

**Cause.** Each restore decided afresh, from names, starts and refusals, whether a machine was the archive's. If not, it took another name
and a made-up end, which could never move.

**Fix.** A machine's identity is a hash of its archive, name and start. The inventory keeps those under which it got a machine's past,
lists them, and backups carry them on, so a later backup goes where the first went.

- A renamed machine gets no end. A namesake's `history` counts as time that it covers.
- A term that a producer has declared again under its remembered number takes the backup's labels.
- Of two machines of one name the later has it, and the inventory renames the retired one.
- A machine that a later state of its archive lacks ends by that state's horizon.
- If a known machine's later terms no longer fit, they go to `NAME@START`, and `NAME` retracts that time. Totals there stay
  incomplete, but a producer that repeats its readings cannot make them count twice.

**Wrong guesses.** The seeded test failed in 1 of its first 4 seeds, and then in 3 of 40 and 2 of 80. An old machine that had been joined with the producer of a
later one of its name made the later one a hole. Two machines that the identities showed to differ were joined as terms of one. And a retraction
for an end that lay too late hid another machine's readings. After those were mended, 80 seeds passed; five are kept.

**Left.** With no identity in common, a namesake with a compatible declaration is still taken for the same machine. An agent whose labels were changed by
its flags while the cluster was lost gets the backup's labels.

**Cost.** About 35 bytes for each restored machine and generation, in the inventory and in listings. A restore needs the second set of features.

**Tests.** `identity_test.go` and `TestRandomRecoveriesTellTheTruth` in `internal/feed/backup`; each fails without the fix. The scripts that restore behind producers, or ask afterwards, were run as copies with `--merge` and `machines vouch --yes` added, and nothing else changed but that an agent with `--token-file` gets no `--token`.
