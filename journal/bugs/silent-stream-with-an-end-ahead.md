# A silent stream left the lists as soon as it had an end

**Found by** a tester of the silent lists, as a lead. Reproduced on three real nodes, with four machines that had been silent for three days.

**How it showed.** A stream that was to end in nine days was in neither `machines silent` nor the availability report, though its tail still grew. A machine with such an end was in both.
A stream that was to end where the next term begins was in the report alone. f8b9c46 listed none of the three.

**Cause.** Both lists took any end of a stream's own for its retirement.

**Fix.** A stream is listed while a slot of it is yet to begin. To compare its end with the present would not do: an end is rounded up, so a stream that was retired now would stay for up to a period.

`machines retire` had the same rule, so `--silent-for` overlooked a live stream with an end ahead. It counts that stream too. A machine cannot end before one of its streams, and the inventory
refuses the whole declaration for it. So the command leaves such a machine out, with the reason, and the report promises no narrower bounds for it.

**Tests.** `TestAStreamCountsAsSilentOrHeardUntilItsEnd` failed before. `TestOnlyAMachineWhoseEveryRunningStreamIsSilentIsRetired` demanded that such a stream be left out, and demands that it be listed.

**Cost.** `retire --silent-for` exits with 1 for a silent machine whose only stream has an end ahead, as it does for a machine with such an end. It used to pass over it.
