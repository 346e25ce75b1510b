# The headline, at last

`lacuna bench full` on three nodes with 20,000 machines for 90 days, on an idle Zen 3. The program is 8262ab82 with the release's build flags, and the archive was loaded once. No checked answer was wrong.

**The must is missed in the worst run: 364 wide level questions failed at 560 a second, and processor time is over by 7% and 6%.** Small questions and starts miss by more.
**Nothing here shows a gain over [d84cef79](headline-three-times.md).** That ran on another machine, and the two did not take turns.

| processor ms | must | d84cef79 | 8262ab82 | roofline |
|---|---|---|---|---|
| **level mix** | 10.5 | 10.3, 10.7, 10.9 | **11.2**, 10.2, **10.8** | 2 |
| small | 1 | 1.35, 1.35, 1.5 | 1.43, 1.29, 1.38 | 0.4 |
| a site's week | | 2.8, 3.0, 3.6 | 3.2, 3.2, 3.8 | 1 |
| every site, on the hour | | 40, 40, 45 | 49, 44, 40 | 8 |
| at an offset | | 46, 48, 53 | 53, 49, 46 | 9 |
| labels | | 43, 30, 28 | 47, 40, 54 | 8 |
| 90 days | | 108, 100, 157 | 151, 131, 139 | 14 |
| first questions, times: with the file cache | 1.1 | 1.09, 1.11, 1.20 | 1.13, 1.15, 1.11 | |
| without | 1.8 | 1.9, 2.9, 2.2 | 1.90, 2.01, 2.18 | |
| **`over` mix** | 16.5 | 18.0, 16.1, 16.8 | **17.5**, 15.6, **16.6** | 4 |
| small | 1 | 2.6, 2.0, 2.5 | 2.35, 1.91, 2.21 | 0.6 |
| a site's week | | 5.8, 6.3, 5.2 | 5.3, 5.9, 5.7 | 1.5 |
| every site, on the hour | | 68, 66, 62 | 61, 61, 66 | 13 |
| at an offset | | 142, 108, 104 | 143, 115, 120 | 40 |
| labels | | 25, 23, 22 | 25, 27, 24 | 6 |
| 90 days | | 134, 109, 133 | 144, 161, 135 | 19 |
| first questions, times: with the file cache | 1.1 | 1.28, 1.33, 1.08 | 1.32, 1.41, 1.33 | |
| without | 1.8 | 2.1, 2.2, 2.1 | 1.95, 1.99, 1.88 | |

## Every storm

Waits are p99 in ms. There was no time for three runs at the lower rates.

| mix, rate | seed | failed | small | site's week | on the hour | offset | labels | 90 days | visible | stall | worst 10 s, times |
|---|---|---|---|---|---|---|---|---|---|---|---|
| levels 320 | 4 | 0 | 19 | 29 | 129 | 112 | 268 | 567 | 37 | 175 | 10.4 |
| | 6 | 0 | 21 | 29 | 139 | 118 | 215 | 393 | 53 | 153 | 3.4 |
| levels 560 | 1 | **364** | 24 | 32 | ∞ | ∞ | ∞ | ∞ | 61 | 167 | ∞ |
| | 2 | 0 | 20 | 27 | 833 | 852 | 956 | 1,484 | 36 | 165 | 12.9 |
| | 3 | 0 | 23 | 30 | 787 | 665 | 854 | 1,124 | 46 | 188 | 12.1 |
| levels 800 | 5 | **2,512** | 33 | 44 | ∞ | ∞ | ∞ | ∞ | 65 | 182 | ∞ |
| `over` 160 | 4 | 0 | 19.8 | 27 | 72 | 115 | 94 | 267 | 36 | 151 | 2.2 |
| `over` 320 | 1 | 0 | 27 | 35 | 294 | 382 | 354 | 1,082 | 58 | 160 | 7.6 |
| | 2 | 0 | 21 | 27 | 177 | 198 | 142 | 611 | 34 | 155 | 5.8 |
| | 3 | 0 | 30 | 44 | 662 | 742 | 800 | 1,511 | 53 | 154 | 9.2 |
| `over` 480 | 5 | **436** | 34 | 45 | ∞ | ∞ | ∞ | ∞ | 55 | 171 | ∞ |

## What is not known

- **Why those questions failed.** Only each run's last line was kept. All four wide classes failed and no other's p99 did, as when a queue is refused. At 11.2 ms, 560 questions take 6.3 of the 8 cores that two nodes have, before any write.
- **Whether level waits have become worse.** 90 days waited 393 and 567 ms, against 251 to 325, and the weeks no less than before. [Letting short tasks run beside long ones](first-and-slowest-questions.md#turns-were-counted-not-timed)
  slows the long ones by design, and may be the cause. It had seemed to help with 56 days. The run that would tell is that commit beside its parent, at this size.
- **Why the first `over` questions did not gain** from the changes to a start. Only levels were profiled.
