# An expression mixes a replacement with its original

**Found by** an outside test of the core at 63b5a04f.

**Showed as.** Two machines went from 1000 to 1 by `lacuna import --replace`. Meanwhile `max(load) - min(load)` was an exact 999 or -999, and the sum of both 1001.

**Cause.** Each leaf and each stretch is a question of its own, planned on the inventory of its moment. The engine began again only if a newer inventory gave another program.
Tests showed the same for voids, reversals, retractions, take-backs and new machines, and two more of the kind:

- A range selector looked up a report's term in the present inventory. After a void that is another term or none, so the series lost its labels and limits.
- A query by calendar renews its plan after 64 revisions, and then joined pieces from before and after a replacement.

**Fix.** `query.Basis` notes each question's inventory, also where nothing matched. If they differ, it works out what each question would have seen of the last one, or else of the first:
the corrections that touch its selection and range, and how much of the range its sources cover. If neither fits all, the expression begins again. So a change elsewhere costs no second try.
Retractions and declarations that do touch a wide expression may never pause. From the third try on, added retractions are accepted, which only widen the bounds of the first state.
New sources, voids, reversals and take-backs never are, and the tenth try ends with 503. Terms are looked up in the question's own inventory. A renewed plan sends its question back unless corrections have only widened it.

**Cost.** A note for each question. If the inventory changed meanwhile, up to four more selections of sources for each, on the asked node. If the change touches the expression, another evaluation.

**Not built.** One inventory for all leaves: replicas forget it during a long expression, and it would pass over the checks of horizons and half-made declarations.

At first new sources were accepted too, so that a large import would not hold up wide expressions. Machines that were filled between two leaves then counted in only one, and a mean of 1,000 was at most 857. A refusal is the lesser harm.
Changes of limits, ends, doubts and given-up time are not compared.

**Tests.** `TestAnExpressionShowsAChangeWhollyOrNotAtAll`, `TestAnExpressionIsRefusedIfEveryTryOverlapsAVoid`, `TestReadingsKeepTheirLabelsWhileAVoidChangesTheirTerms` and `TestAQuestionByCalendarShowsAReplacementWhollyOrNotAtAll` fail without the fix.
`TestChangesElsewhereCostAnExpressionNoQuestion` and `TestRetractionsThatNeverStopOnlyWidenAnExpression` guard against starving. `TestAnExpressionIsRefusedIfEveryTryOverlapsAnImport` covers new sources.
