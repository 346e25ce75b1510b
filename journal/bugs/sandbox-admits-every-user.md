# In a sandbox, every local user was an administrator

**Found by** an outside test of operation on Linux at 0db567d4.

**Showed as.** Nodes without credentials ran where netlink sockets are forbidden. The user nobody cut the retention to seven
days, and no log warned.

**Cause.** Where the look-up of a socket's owner did not work, every caller counted as the node's own user.

**Fix.** The tables in `/proc/self/net` serve where netlink does not. Where neither does, a node without credentials and a
relay without a secret start only with `--allow-user all`.

**Test.** `TestUsersAreToldApartWithoutNetlink` and `TestWhereNothingTellsUsersApartAllMustBeAllowed`. Neither can act as a
second user; the outside test, which does, passes.

**Tried, and cost.** The tables cost time for each socket of the machine, once for each connection. On systems other than
Linux, `lacuna up` now needs the flag.
