# A write was refused for good while the term that takes it was half declared

**Found by** a recorder of requests under faults, and traced by a tester of the core at 2bba2f6. f8b9c46 has it too.

**How it showed.** On slow disks, a retired machine was brought back with a `since` just ahead. Its first reading got 422, and then the term got 200.

**Cause.** Questions waited for an announced declaration, but writes were refused on an inventory in which it was open.

**Fix.** A write that has a refusal for an announced machine waits for the outcome, as beside a reset.

**Test.** `TestAWriteWaitsForADeclarationThatMayTakeIt` failed before, for a new term and for a new machine.

**Cost.** The whole of such a write waits, and gets 503 if the inventory has no leader meanwhile.
