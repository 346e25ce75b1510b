# `disk_free` came from the file system beneath a link's target

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46
(`disk-behind-link-reports-another-file-system`).

**Showed as.** An unmounted 8 MiB showed as 82 GB.

**Cause.** A link whose target was gone was not followed, so the remembered mount point was replaced by `/`.

**Fix.** Such links are followed.

**Test.** `TestDiskIsAGapWhileItsFileSystemIsAway`, whose new steps failed before.
