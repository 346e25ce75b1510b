# A local cluster's old folder let every user in

**Showed as.** On folders that 4ed53717 had made, without credentials, another local user listed machines and wrote, with 200. Nothing said so.

**Cause.** A folder without the file `private` kept the early default, so that an upgrade would lock no sender out. A relay's spool did the same.

**Fix.** The folder no longer matters, and the file is not written. Whoever was let in that way gets a refusal that names `--allow-user`. A relay's sender gets 503, and keeps its samples.

**Test.** The script `old-folder-admits-every-user`.
