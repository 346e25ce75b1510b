# Disputes, losses and rows left out lay in complete time

Scripts: `skip-leaves-dispute-complete`, `whole-file-leaves-losses-complete`, `rows-after-end-leave-no-hole`. Found by an outside test of the importer at f8b9c46.

**How it showed.** A disputed value, losses that only the whole log showed, and the rows of a retired machine all left complete answers behind.

**Cause.** A disputed row was passed over as empty. A silence in complete time counted only with `--period`. Rows after an end were left out, and no source lived then that could be retracted.

**Fix.** A disputed row retracts the stored slot. Regular silences, and those at a pace faster than the declared interval, stop the import or are retracted with `skip`. Rows after an end stop it whatever `--on-conflict` says.

**Test.** `TestEdges`: "a dispute among the files retracts the stored reading", "the whole log reveals the losses in a part", "rows after the end stop the import".

**Choices and cost.** Whoever closed regular silences with `--period` must give it again when importing that file again.
