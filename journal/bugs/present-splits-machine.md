# A last row vouched for time to come

Scripts: `present-splits-machine`, `present-import-never-finishes`, `future-passes-for-complete`. Found by an outside test of the importer at f8b9c46.

**How it showed.** After an import up to the present, the coming minute was complete. An agent that started then took another name, and the total doubled. With hourly rows the import was refused on every run.

**Cause.** The mark after the last row ran to the next multiple of the pace, even if that was in the future.

**Fix.** If that time had not come when the import began, the last row closes only its own slot. No mark is sent for a slot that is still open.

**Test.** `TestEdges`, "a last row does not vouch for time to come".

**Choices and cost.** A mark up to the present was the other choice. It would conflict with an agent that has started and not yet delivered. So up to one pace after the last row stays a tail, until the next import or reading.
