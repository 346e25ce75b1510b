# A subtotal in an imported file

**The two truths.** A file lists `wn1`, `wn2`, `north` and `wn3`, with 8, 8, 16 and 8 cores in every row. In one site, `north` is the subtotal of the first two, and the total is 24.
In another it is a machine with twice the cores, and the total is 40. The second is plain use: sizes of machines are often multiples of each other.

**The bytes** are the same file and the same command. The archive has never heard of either site's machines.

The same holds for a total whose members the figures cannot show: a total of one machine (or its twin), a total of machines that the file lacks or stamps with other times
(or a larger machine), and a sum of machines that are scattered over the file (among a few dozen machines, some subset fits nearly any figures).

**What we tried.** Lists of names were beaten by each new language. Letting figures overrule names turned stops into wrong answers, and was undone.
Figures now only stop an import: at the sum of all others, even if it is constant, at their mean, and at a sum of machines in a row that takes three different values, or five if it does not stand next to them.
To stop at constant sums of some machines would stop nearly every file of cores or memory.

**What ends it.** Taking such rows out, or choosing rows with `--where`. A closed list of a site's machines would, and is not built.

`TestOpenAConstantSubtotalPassesForAMachine` shows it.

**A second reader** agrees for one constant subtotal, a total of one machine, and a total of machines that the files lack. The argument does not hold for scattered machines whose figures vary:
with more rows than machines, at most one subset fits, and a linear solver finds it. On 60 random rows of four to six machines, b6fbb853 took these for machines and called the total complete:
subtotals of alternate machines (612 for 306), a mean for each rack, a maximum, a total named like the machines, and a constant total beside a constant mean (112 for 48). Each can be noticed.

**After the second reading.** The claim about scattered groups was wrong where the rows outnumber the machines: a least-squares fit then names the group, and the import stops.
It also stops at the greatest or least of the others, at a total that is named like a machine, and at a constant sum of all machines that are named alike.

**The reach of the fit.** It covered 56 machines at first, and [now covers 2,048](../bugs/import-misses-a-scattered-subtotal.md), given as many times as machines. With fewer times or more machines, a pursuit finds the smaller groups.

**What remains** is a large scattered group in a file with fewer times than machines. Its row is that of a large machine with a name of its own, such as a file server among worker nodes, in a day's file of hourly rows.
That is plain use. With fewer times than machines, some mixture of the machines gives any figures exactly, so a fit proves nothing by itself. Only the weights' being 0 or 1 could, and there are two cases:

| the figures have | then |
|---|---|
| fewer bits in all than there are machines | some subset is likely to fit a true machine too. These are two truths |
| more | at most one subset is likely to fit, but to find it is the subset-sum problem. This is a limit of the search, and strictly no case of two truths |

To stop at every large machine of such a file would end both, and would stop the daily import of any site that has one. A large group among over 2,048 machines is a limit of the search too, however many the times.
So is any scattered group in a short file whose oddly named machines, multiplied by all its machines, are over 65,536.

**A second reader of what remains** does not agree. Only the first row of that table is two truths, and a file of measured figures is in the second: 24 values of 10 bits each tell 200 machines apart.
The search need not be the subset-sum problem either, since real groups are seldom arbitrary. At 844c88e8, each of these files of 24 times was imported without a stop, with its totals as machines:

| among 200 machines, the total is of | a test that needs no search |
|---|---|
| the even and the odd ones, or three interleaved thirds, each with its row | the oddly named rows add up to all the others |
| all but one, or all but three | the pursuit, on what the row lacks of the sum of all |
| every `gpu*` among `wn*`, or every `r1n*` among four racks | the machines whose names begin alike |
| `wn000` to `wn099`, in a file that lists them in another order | machines in a row, in the order of their names |

A third of 60 machines passed too, and a third of 30 stopped. For an arbitrary group, the choice is not between passing and stopping at every large machine. A total that is too large for the pursuit
has the size of many machines, and a stop that asks once about such a name would leave ordinary file servers alone.

**After that reading.** The stop is built. Where no fit can decide, a name that is new to the archive and unlike the others stops the import once, if its figures vary and are over three times those of nine in ten machines.
All ten files of that reading now stop (`TestALargeNewMachineOfAShortFileIsAskedAboutOnce`), and the next day's file of a true file server does not.

What is left is a total that is no larger than three large machines, in a file whose rows the fit and the pursuit cannot decide, or in which over a tenth of the rows are such totals. A true machine of that size is ordinary.
Where its figures have more bits than there are machines, that remains a limit of the search.

**The second reader** has read the stop, and agrees that a row of an ordinary machine's size cannot be asked about. That includes the mean of a large scattered group.
Two cases can still be noticed. The measure of size counts the oddly named rows too, so many totals hide each other, as with one for each interleaved rack of eight. And a large total that is named like the machines is not measured at all.
