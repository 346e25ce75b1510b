# A declaration compared every pair of a machine's streams

**Found by** `TestAWriteTokenCannotAskForEndlessWork`, which took 425 s, and did not end under the race detector. No release had it.

**Cause.** The check for a handover across a short term looked at each stream of each later term, for each stream of each term.

**Fix.** Only a target can succeed a stream, so it lists each term's targets first. The package's tests take 5 s again. A machine with hundreds of both streams and targets still costs their product.
