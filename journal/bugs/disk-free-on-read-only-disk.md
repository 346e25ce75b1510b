# `disk_free` counted room on a read-only file system

**Found by** a tester of clients and connectors at f8b9c46 (`t2/disk-free-on-read-only-disk`).

**Showed as.** It stayed 8 MiB after a remount.

**Cause.** Only `statfs` was asked.

**Fix.** It is 0 if the file system's own options in `mountinfo` say `ro`. `ST_RDONLY` would not do, since a service's sandbox
sets it on every mount.

**Test.** `TestNothingIsFreeOnAFileSystemThatIsReadOnly`. It failed before.
