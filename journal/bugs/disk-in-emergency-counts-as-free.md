# A file system in an emergency counted as free

**Found by** an outside test of the agent on Linux at 0db567d4.

**Showed as.** A complete 24 MB free, while writes failed.

**Cause.** After an error, newer kernels still list ext4 as `rw`.

**Fix.** The options `emergency_ro` and `shutdown` count like `ro`.

**Test.** `TestNothingIsFreeOnAFileSystemThatIsReadOnly` failed before.
