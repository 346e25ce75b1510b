# Empty labels in a declaration were ignored

Scripts: `apply-ignores-empty-labels` and `empty-labels-ignored`. Found by a tester of clients and connectors at f8b9c46.

**How it showed.** `"labels": {}` for a machine that has a label gave exit 0, or 200, and the label stayed.

**Cause.** Without a term, the archive took an empty map for an omitted field.

**Fix.** It is refused like any other change of labels.

**Tests.** `TestEmptyLabelsAreAChangeOfLabels`, which failed before, and the script `e2e/scripts/apply-empty-labels.txt`.

**Wrong guess, and cost.** At first only `machines apply` was mended, by naming the latest term, for fear that released spools would be refused. By their code,
they send labels only for a machine that they believe unknown, and must already cope with a 409 if they have any. So that step is gone again. A program that
sends `{}` at each start gets 409 once somebody has given its machine a label.
