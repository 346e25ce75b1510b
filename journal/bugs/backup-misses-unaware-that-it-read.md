# A backup read facts without the doubt that came with them

**Found by** a tester of the fixes to writes, at 25c83aa. 093610f caused it.

**How it showed.** The first write without a hold came between a backup's listing and its read. The original said 2 to 50, and the restored archive a complete 2, for a true 8.

**Cause.** The listing after the read was compared in three named fields, and the new ones were not among them.

**Fix.** `amended` compares whole entries, apart from the feeder and new streams. So a field that is added later is compared too.

**Test.** `TestABackupKeepsAllThatIsDeclaredBeforeItReads` changes seven fields at that moment, and failed before.

**Cost.** More machines may be written twice in a backup.
