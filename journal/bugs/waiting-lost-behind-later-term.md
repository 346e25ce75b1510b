# Readings that waited between two earlier terms left no hole

Also the archive's half of `relay-backlog-between-terms-leaves-no-hole`.

**Found by** outside tests of terms and of the relay at f8b9c46.

**How it showed.** A machine was retired, came back, and was relabelled. `waiting` from between its first two terms got 200, and
that time stayed complete without the machine.

**Cause.** `waiting` applied to the one term that the entry named, by default the latest, and was cut to the end of the term before.

**Fix.** It applies to every stretch between terms from its time on, and to the time before a stream's first term. An entry that
names a later term stops there, since a listing says so of each term, and declaring it again must change nothing. A time after the
last term's end cannot be recorded, and gets 409. The listing had hidden a term's own stretch behind readings that waited before
the start; it gives the stretch.

**Test.** `TestWaitingReachesEveryStretchBetweenTerms`, which also declares each listing again, in its own archive and in an empty one.
