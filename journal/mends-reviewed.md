# Reviewing the testers' own mends

The testers mended what they found, so someone else read those changes, and tried what looked weak. Each fault below has a test that fails without its mend.

| found | mend | options that lost |
|---|---|---|
| The upgrade's mark of 367 days replaced a former hold that was declared for a later term, and swallowed one declared before the word. So `--trust-pauses` made known false pauses complete | Such a stream gets 366 days, and nobody is asked about it | Taking the declared hold would let a write token narrow the doubt. Keeping both needs a stored field |
| A plan that was renewed before its first pass counted as confirmed. A node that was catching up gave a complete total without a declared machine | Only an earlier pass confirms it | |
| `--drop-readings '*'` also let a restore split machines that were never reset | It goes for those with a reset alone | |

## What held

Three real nodes of the last release were upgraded beside its agent, then this one's, with each word and a restart. Levels were 2 to 8 until the word, and a complete 2 only after
`--trust-pauses`. The agent went on writing. Packed cells and the comparisons of expressions were only read.

## Tests that had become weaker

- The upgrade compared whole numbers in place of the decimals of `load`, which its new agent also writes. It compares `load` again, without that agent's machine.
- The script of full disks ended at the refusal, before its restart with slow clocks. It goes on now.
- The room for parts that wait was judged by the relay's own function. It is a number again.

## What stays

- A sum of rounded means has [no honest bounds](exact-sums-checked.md#what-stays). The answer has only the sum, which says nothing of the size of means that cancel. An allowance alone would
  not help either, since a comparison with 0 goes by the value.
- One run of the two rolling upgrades, on a machine with a load of over 200, broke P7. Two writes got 503 after ten seconds, since a rival was being decided while a node was down.
  Its logs were not kept, and the cause is not known. The next run passed.
