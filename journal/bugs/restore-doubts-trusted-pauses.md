# A restore doubted pauses that had been trusted since

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** A complete 9.5 became 9.5 to 12.7.

**Cause.** The backup's doubts were declared anew, and so were later than their take-back.

**Fix.** The restore leaves out the spans of the take-backs that only the archive has.

**Tests.** `TestARestoreDoubtsNoPauseThatIsTrustedSince`.
