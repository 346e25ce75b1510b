# A term with a planned end takes no new stream

**Open.** **Found by** the work on [a relay's dead targets](down-target-with-planned-end-leaves-no-hole.md). f8b9c46 has it too.

**How it shows.** A machine is to end in a week. A new stream gets 409, which says that the term has ended. A relay's new metric for it waits in the spool.

**Cause.** `addStream` in `inventory/declare.go` takes any end for one that has passed.

**No fix was tried.** The stream would have to take the term's end, and be handed on to any planned term after it. The relay's handling of dead
targets also counts on the refusal. Nothing is lost meanwhile.
