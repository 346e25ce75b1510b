# Imports accept what is stated or proved

## The problem

The importer looked for signs of trouble: about 25 patterns for a zone in words, cycles of labels, spans whose ends move, dates in the future.
Each repair added a sign, and six files still were stored wrongly with exit 0: a title `Beijing time`; two GPUs one after the other; a silent day among
bare times; a report of `sar` repeated after a late restart; `T08:00-09:00` on every row; and a forecast that made `dd/mm/yy` read as `yy/mm/dd`.
A seventh, with the footer `Source: MET Norway`, was refused for a sign that meant nothing. Four of the six are byte for byte a correct file of another meaning.

An import of `wn1:9100` beside a relay's `wn1` also gave a complete total of 14 for 7.

## The options

| | outcome |
|---|---|
| More signs | Not built. No sign can part two files with the same bytes |
| Always require `--timezone`, `--date-order` and `--ignore-column` | Not built. People would paste them unread, and the plainest file would need three flags |
| Lists of what is known to be harmless, and a question otherwise | Built. A word that a list lacks costs a flag, and no longer a wrong figure |

## What each rule costs

| rule | cost |
|---|---|
| Every word around times without a zone must be understood | Most titles, comments and footers need `--timezone`. So `Source: MET Norway` is still refused, now with the command: nothing tells it from `Beijing time` |
| Today's date is no evidence | Every `dd/mm/yy` file needs `--date-order` |
| `--date` has the last day too | Older commands with one day stop once. Titles with several dates cannot be overridden any more: with `--date` they could only be counted, and titles out of order would fit |
| No unused column varies | A second column of whole numbers, a state or a weekday needs `--ignore-column '*'` |

The last rule was first meant to have no exception. Then every table of load averages, and every export with row numbers, would have needed the flag.
So columns pass if [their heading names a measurement](checking-holds-time-and-imports.md#imports), or if they are row numbers or times that move with every row.

`--ignore-column '*'` only says that the rows are one series. Had it ignored the columns in every way, a column of offsets would have been dropped with them.

Two conventions stay, and the manual states both: a plain file is UTC, and `01.02.2024` is day first. Asking about every column of text would have put `--timezone` on nearly every export,
so only remarks count, and not a name or a unit that fills its column.

## Names

The rule is the relay's, since changing that would have renamed running machines. Folding case or domains into the rule would have done so too, and `n1` and
`n1.bmc` can be two machines. So those only raise a question. The archive's own list is the memory: two names that both have the metric are not asked about again.
Comparing only within the metric was dropped, because an agent's `wn1` and an imported `wn1.example.org` would then split one machine's history unnoticed.

## Two more tries, both undone

26fdc769 told a total from a machine by its figures and not by its name. 39149762 let any name in a title pass that was not a listed place.
Both ended refusals of plain files, and the first caught `GrandTotal`. An outside test of about 75 files then found that each had turned a stop into a wrong answer:

- `all` or `sum` became a machine if it left out one host, was rounded, or stood alone.
- "Measured in New Haven" and "Dates are Hawaiian" passed for UTC.

A stop is the lesser fault, so we undid both. A next try should use the figures only to stop more files, and never to overrule a name.
