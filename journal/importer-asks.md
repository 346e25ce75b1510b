# The importer asks, and claims only what it has seen

## The problem

Times without an offset were read as UTC unless some line might name a zone. Lists of suspect words, of harmless words and of places were each beaten by the next test:
a comment about Reading passed, and one about Mercury stopped. A plain file of local times, and all output of `sar`, went in shifted, with no sign.
A last row also closed the time up to the next multiple of its pace, which the next file could contradict.

## The options

| for | option | result |
|---|---|---|
| zones | better word lists | no list helps a file that has no words. Three tries had failed |
| | always ask, unless the times or their heading tell | chosen. We had rejected it as a flag that people paste unread, but a first import stops for its pace anyway |
| several questions | run again with each first answer | a pipe can be read only once |
| | go on in the same pass, by an assumption, and write nothing | chosen. An error after an assumption may come of it, so open questions hide other errors. A pace of a day or more is not offered while the order of dates is open |
| | print a command for each mix of answers | up to 48 commands. We print one for each answer to the first question, and spell out all its conditions |
| the last row | close up to the next multiple of the pace | wrong if the next file begins early |
| | close its slot, and let `--through` say more | chosen. If another row was due before that time, the rest is a silence, as within a file |
| commas or spaces | compare all numbers of both cuts | by reasoning, it asks about `Jan 31 2024 14:30,1`, and takes a title with one comma for a header |
| | ask if a row between spaces has a number or a clock with a comma in it | chosen. One file of the tests, with `COM 3,1` and no header, now asks needlessly |
| totals | compare each machine with all others at times of its own | the earlier design, which finds no subtotals |
| | 32 common times, and running sums over the machines | chosen. Any run of machines then costs one subtraction a time |
| slots | any divisor of the pace | 168 s for a week, so Monday lay inside a slot |
| | a divisor of a minute too | chosen over a quarter of an hour, since ranges are typed in minutes |

## The costs

- Scripts that import bare times, or rows beyond the horizon, stop once.
- A silence now always begins a twentieth of a pace early. One lost row of a punctual file gives a `missing` of 3, where it gave 2, and the hour before an outage is no longer complete.
- `LACUNA_TIMEZONE` is the user's word for every file. A heading that contradicts it by an offset or a known abbreviation still stops the import, but `W. Europe Standard Time` does not.

## A wrong guess

We expected comments to be harmless once nothing read them. A comment with a quote in it still broke the parser of CSV, so quotes are now taken out of comments.
