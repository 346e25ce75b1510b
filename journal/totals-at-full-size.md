# Running totals at full size

**The question.** [Running totals](running-totals.md) were tuned on archives that fit in memory. Do they carry the storm with 26 billion readings, where each node has 8 GiB for itself and 14 GB of files?

**Barely.** A level question costs 1.8 to 2.7 times less than at 448d370c, where 2.5 is needed in every run. The storm held at 1,400 questions a second in one run, and failed in another on a crowded host. No answer was wrong.

Three nodes of four cores held 20,000 machines for 90 days, on an AMD EPYC with 32 cores that ran nothing else. Both programs were guided builds, and took turns at `bench full --mix levels --steps costs`, with the same questions in each pair.
Only the new one also went through the storm. The host had other tenants: "waited" is how long the machine's processors waited for the host's.

## After the second pass at each class (de93f685)

This has the work on [wide questions](wide-questions-again.md), [labels](questions-by-labels.md), [small ones](what-a-small-question-still-costs.md) and [`over`](over-by-small-steps.md). The compiler's profile was not renewed for it.

| processor ms | 448d370c | de93f685 |
|---|---|---|
| **the level mix** | 11.9; 13.9; 15.0 | 6.21; 7.86; 5.64 |
| small | 1.71; 1.51; 1.60 | 1.07; 1.58; 1.12 |
| a site's week | 3.1; 3.2; 4.5 | 2.9; 3.5; 3.8 |
| every site's week, on the hour | 42; 46; 49 | 19; 22; 16 |
| the same at an offset | 41; 53; 47 | 25; 28; 21 |
| by labels | 31; 53; 32 | 20; 26; 16 |
| 90 days | 108; 144; 141 | 40; 29; 51 |
| the first questions over later ones, with the file cache | 1.1; 1.2; 1.1 | 1.7; 1.7; 1.6 |
| the same without | 2.6; 1.7; 1.8 | 1.4; 1.7; 2.5 |
| **the `over` mix** | 16.7; 18.0; 17.8 | 18.6; 19.1; 18.1 |
| waited, s | 0; 0; 2 | 3; 993; 2 |

The storms are in [the manual](../docs/performance.md#the-headline-run). In the one that failed, the host kept the processors waiting for 993 s, and questions of every class failed.

**The gains of 12 to 28% that each class showed on smaller archives cannot be seen here with any certainty.** The ratio to 448d370c rose from 1.7–1.9 to 1.8–2.7, but that program's own runs differ by a quarter.
**`over` questions cost 2 to 11% more than at 448d370c,** though they cost 12% less on 10,000 machines. We did not find out why. The totals take file cache that those questions need, which is only a guess.
Questions by labels are 1.5, 2.0 and 2.0 times cheaper, so the condition for a larger disk is still not met in every run.

## Kept in files, and by family (1df25fa3)

This also has the work on [wide questions](wide-questions.md) and [garbage](collecting-garbage.md), and a renewed profile for the compiler. Their own entries time them apart.

| processor ms | 448d370c | 1df25fa3 |
|---|---|---|
| **the mix** | 11.5; 10.2; 10.7 | 5.96; 6.14; 5.52 |
| small | 1.24; 1.35; 1.29 | 0.98; 1.47; 1.05 |
| a site's week | 3.7; 3.0; 3.6 | 2.9; 3.4; 2.9 |
| every site's week, on the hour | 42; 42; 43 | 20; 23; 18 |
| the same at an offset | 47; 43; 48 | 21; 26; 22 |
| by labels | 44; 36; 33 | 41; 25; 19 |
| 90 days | 133; 106; 110 | 54; 75; 49 |
| the first questions over later ones, with the file cache | 1.0; 1.2; 1.2 | 1.3; 1.8; 1.4 |
| the same without | 2.2; 2.1; 2.2 | 1.5; 1.7; 2.2 |
| bytes a reading | 0.565 | 0.670 |
| storing the totals of the whole archive, s | | 69; 51; 55 |
| waited, s | 0; 0; 0 | 3; 104; 1 |

| the storm, in the same three runs | 1,400 a second | 1,400 | 900 |
|---|---|---|---|
| requests that failed | 1,729 | 6,821 | 0 |
| p99 of a small question, ms | 190 | 363 | 24.5 |
| of a live write | 152 | 285 | 39 |
| a node's own memory, GiB | 1.94 | 2.02 | 1.84 |

**What stands in the way.** At 5.5 ms, 1,400 questions need 7.7 of the eight cores that remain, before any write. No class is left that makes half of the mix: labels are about 27%, the two weeks 36%, 90 days 18% and small questions 13%.
The 41 ms by labels in the first run is not traced. The disk was to grow only if that halved those questions, and at this size they are 1.1 to 1.8 times cheaper, so that condition is not met.

## Derived at a start (cd0214dc)

| processor ms | 448d370c | cd0214dc |
|---|---|---|
| **the mix** | 14.9; 14.1; 13.5 | 10.8; 8.9; 8.5 |
| small | 2.81; 1.85; 1.34 | 1.95; 1.17; 0.97 |
| a site's week | 4.7; 5.1; 3.0 | 5.3; 4.0; 2.6 |
| every site's week, on the hour | 56; 59; 45 | 50; 26; 22 |
| the same at an offset | 61; 61; 49 | 48; 33; 26 |
| by labels | 60; 45; 35 | 80; 42; 47 |
| 90 days | 246; 154; 122 | 162; 113; 54 |
| the first questions over later ones, with the file cache | 1.3; 1.1; 1.4 | 4.1; 3.3; 2.9 |
| the same without | 2.2; 2.8; 2.6 | 2.1; 3.0; 2.9 |
| waited, s | 119; 114; 8 | 509; 42; 1 |

| the storm, in the same three runs | 900 a second | 700 | 560 |
|---|---|---|---|
| requests that failed, all of them wide | 4,015 | 543 | 0 |
| cores in use, of 8 to 12 | 9.0 | 7.4 | 5.5 |
| p99 of a small question, ms | 1,270 | 168 | 51 |
| of a live write | 593 | 235 | 81 |
| a node's own memory, GiB | 2.53 | 2.44 | 2.39 |
| waited, s | 509 | 42 | 1 |

## Derived by the questions (14840326)

The mix took 14.1 and 8.8 ms, against 15.2, 16.2 and 14.3. The storm failed 4,239 requests at 900 a second, and 14,554 at 1,400. The processors waited 105 and 135 s. In a third run, at 1,400, so many questions waited that the benchmark ran out of descriptors. It now counts such questions as failed.

## What those two versions showed

- **Questions by labels are now 40% of the mix, and gained nothing.** They read tiles, mostly from the disk. The totals take 0.8 GiB that was file cache, which may be why they were dearer in two of three runs. They come first.
- A week of all sites takes 22 ms where it takes 13 in memory, without HTTP. We did not profile at this size.
- A question in the storm costs about 10 ms. So two nodes bear 700 to 800 a second at best, and a returning node derives beside that.
- Small questions waited longer at 560 than [448d370c's did](headline-at-last.md) on another host. Deriving in the background is the suspect, and is not shown to be the cause.

**The wrong guess** was that gains in a file system in memory would carry over. There, reading tiles costs no disk, and memory costs no cache.
