# The Python client's handshakes waited among the producers'

**Found by** an outside test of storms at f8b9c46 (`python-asker-queues-with-producers`).

**Showed as.** All ten of its handshakes were counted in the producers' queue, where a crowd gets them shed.

**Cause.** It named no application protocol, which a node takes for an agent of the first release.

**Fix.** It names `http/1.1`. A script with a TLS context of its own must do the same, and the manual says so: a node cannot tell it from such an agent.

**Test.** `test_a_handshake_passes_the_producers`, which failed before.
