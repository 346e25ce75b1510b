# A second backup made false pauses in a later term

**Found by** a tester of backup and restore, at d48dd04. f8b9c46 has it too.

**How it showed.** During a move to a new cluster, the operator shortened a hold there. The producer still fed the old cluster at its old pace, and a second backup brought those readings over.
A steady 8 was a complete 2. It was the same with a shorter period, and with a stream that had no hold in the backup.

**Cause.** A restored fact goes to the term of its time, and says that its pauses are meant. They were meant under the backup's hold, though. Holds were compared only between terms of one number.

**Fix.** Before it writes a source, the restore looks for later terms of the archive that its facts reach (`backup/unaware.go`). If one has a shorter hold, it gets the backup's as its former hold, and
that time is declared `unaware`. If the backup's stream has no hold, and pauses there, its readings are left out with exit status 1, as within one term.

**Test.** `TestFactsThatAreRestoredIntoALaterTermClaimNoNewPause` failed before in four cases. The fifth, with an equal hold, stays complete. The script gives 2 to 50 in two modes, and status 1 in the third.

**Cost.** Two more requests for each batch of a restore that has such facts.
