# A failed disk kept restarted voters out

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** One node's disk gave EIO for everything. After another node's restart, declarations got no reply.

**Cause:** A starting voter must hear each other voter's position, and telling it listed a folder.

**Fix:** The position comes from memory.

**Tests:** `TestAVoterTellsItsPositionWithoutItsDisk` fails on the earlier code.
