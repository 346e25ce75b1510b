# Empty labels in an inventory file were ignored

Scripts: `apply-ignores-empty-labels`. Found by a tester of clients and connectors at f8b9c46.

**How it showed.** `"labels": {}` for a machine that has a label gave exit 0, and the label stayed.

**Cause.** Without a term, the archive takes an empty map for an omitted field.

**Fix.** `machines apply` names the latest term in such an entry, so the archive refuses it like any other change of labels.

**Test.** The script `e2e/scripts/apply-empty-labels.txt`.

**Choices and cost.** The archive's rule is left alone, because a released spool builds its labels as a map that may be empty, and must not be refused. So a direct call of the API with `{}` and no term still changes nothing. The command makes one listing for each 200 such entries.
