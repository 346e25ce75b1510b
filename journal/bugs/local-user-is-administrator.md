# Every local user was an administrator

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** On nodes without credentials, the user nobody could not read the data folder, but set the retention to one
day.

**Cause.** Every loopback caller was taken for the operator.

**Fix.** On Linux the node asks the kernel who owns the other end of the connection. Only its own user and root may do what
needs an administrator, backdate, or connect to the peer port. A socket that its program has closed counts as another user's,
since the kernel lists those as root's.

**Test.** `TestAConnectionIsItsUsersUntilThatClosesIt` covers the look-up. `TestAClosedConnectionIsNoAdministrators` fails
without the fix. Neither can act as a second user; the outside test, which does, passes.

**Tried, and cost.** Other users may still read, declare and write, since agents often run as users of their own. Reading
`/proc/net/tcp` would cost time for every socket of the machine. Where the kernel does not tell, nothing changes.
