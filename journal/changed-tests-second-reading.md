# A second reading of changed tests

A test that is changed must stay as strict as it was. Each change below was read by someone who did not write it.

| commit | the change | verdict |
|---|---|---|
| b6fbb853 | The importer's stories, the world's imports and the tests of voids pass `--through` | As strict. They expect the same complete answers, and `TestAnImportClaimsNoTimeThatItHasNotSeen` covers imports without it. The world no longer draws those |
| | Ten counts of `missing` and one pair of bounds rose | They are still compared exactly. The product is looser on purpose, since a silence begins earlier |
| | The tests of zones in prose are deleted | Their rule is gone. `zones_test.go` demands a stop for every bare time, which includes all that stopped before |
| | `import.txt` asks for nine minutes in place of ten | It follows from the last row closing only its slot. A complete answer is still required |
| 48f8bc2b | `copyDisk` and `startOn` delete the progress file | As strict. The new evidence would otherwise end these tests before the rules that they test |
| 2496cd19 | `TestANightCostsWhatHasChanged` allows 45 and 120 requests for 30 and 60, and up to 38% more bytes | Looser on purpose: nights now read old objects again, and store indexes twice. It limits a cost, and the readings are still compared exactly |
| | The loss of one copy of an index must cost nothing | Stricter |
| 6c62db7d | A copy's story gives `SameSelectors`, and two stories about a series' label expect the opposite | Both follow a decision. Three new stories cover the copy without that flag |
| b7c9689e | The nights' tests delete the progress file when they go back | As strict, like `copyDisk` |
| 0277bf6c | An old time on a sample gives NaN | Stricter. The former expectation was the bug |
| e03f5ed3 | The queries' slow twin allows an early reading in each hole, and three counts of the importer rose | The twin had copied the faulty rule. It is still compared exactly, and a test with hidden readings checks the rule itself |
| 95298961, e03f5ed3 | A row is named "no site", and `timestamp` is answered | Both are new behaviour, and still asserted |
| e3689bf1 | Tests of ranges that end in the future expect `missing` 0 in place of `complete` | As strict about readings. The world accepts that only with a warning, and for a range that ends within a step of now |
| | `slowclocks_test.go` of the keeper is deleted | Its code is too. The new test asks no PromQL, where `exact` was still claimed beyond the cluster's time |
| 2910722d, de998225 | Six stories drop take-ins, two read the substitute, and one expects 2 for a hole | As strict or stricter. The six keep their expectations |
| 402bae95 | The world loses two promises that every seed was excused from | Stricter. Those cases now break the promises that all readings count and that no hole stays |
| 2b23ec3d | Tests of waiting readings set the span for backdating to 0 | As strict. They keep their assertions, for the time that a write token still may not date |
| 361cb13f | The tests with an outside truth use write tokens, and nobody admits | Stricter. `passed_test.go` now demands of a write token the exact totals that it demanded of an administrator |
| 10f4febe, af8f60f3 | Stories with two probes of one instance name the label in which they differ | As strict about totals. Without that flag such probes may now be a hole, which `TestDoubles` covers |
| e27aab03 | Two tests of upgrades from the third version are deleted | That upgrade now needs a full stop. Real clusters of the first and the fourth kept all readings through one, and refused to serve while mixed |
| 5c6662e1 | The simulator lets the cells of one metric with an interval add up to less `missing` than the totals, but not to none | Looser. Both counts are upper bounds, so neither need be the greater. Other metrics keep the check |
| bfac415e | The test of a repeated step sends both copies itself, under a lock | As strict, and it now fails if no step was repeated |
| 1c3d2c2c | The oracle of PromQL leaves `exported_rack` out with `rack` | It follows the new rule, which a real Prometheus confirmed for seven expressions |
| 93573bef | The world lets a relay open its spool before it is killed | It changes timing only at the instant of a start. No seed now kills a relay before that, which leaves nothing on the disk |
| 161b660d | `lost-term-is-overtaken` runs no `machines admit` | Stricter. The same readings must count with no step by hand |
| d8f7a842 | `planned-term-after-lost-cluster` waits for its agents, and asks from 5 s later | The assertions are the same. It no longer sees an agent's first seconds, in which readings that were truly missed still had their hold |
| 293ada32 | `TestPeerThatDiesAfterTheBarrierIsReplaced` waits until the dying peer is asked | As strict about the answer, and that peer must still be asked. It may now be asked after the answer, which the hedge of 10 ms allows |
| 577df087 | The relay's `TestStories` set the span for backdating to 0 | No assertion changed, and an awaited tail can no longer slip by. But these stories no longer run with the default span, in which a spool admits such time itself |
| 838e6ee3 | `TestWhatASenderHasStored` replaces an expected failure | Stricter. With the recall switched off, three of its four stories of a hole fail, that of the former test among them. **"So is the sum of its machine" passed**: it accepts any incomplete moment, so it should wait for its two totals first |

In that story the hole does come, and stayed for the 3 s that we watched. But in three of seven runs the total was complete just before, though the spool was drained.

## Failures for which the world was blamed

| seed | verdict |
|---|---|
| 940063 | Agreed, by reading. The relay gets a label and is stopped at one instant, before it has opened its spool. It leaves what a relay leaves that was only stopped, but `setFlag` has dated the label already |
| `fill-quota`, then `lose-spool` | Agreed, by reading. The operator runs `vouch --refused-at`, which says that totals need none of the refused readings. The world excuses only their labels |

## The last changes

Somebody who wrote none of these read them. "Fails" means that the test was run with the change taken out.

| commit | change | verdict |
|---|---|---|
| b0e5fde3 | A pull ends once its giver has started again | Sound. Every message names its sender's life. A late one of an earlier life can end a good pull, which is tried again like any that has failed. The new test fails, with 81 ticks |
| e141ef03 | A relay's target goes on when its replica label is its own | Sound, and only after a start with other labels of pairs. The new story fails, with a hole |
| c6adc60d | Threads are lowered only where some are spare | Its test is stricter, and fails. A node's process behaves as before. Nodes within a test's process are no longer lowered, so only real processes exercise that |
| ea123b1d | A test waits for the horizon before it lifts the retention | As strict. It asserts the same, and now also that the horizon moves |
| 30ae1ba3 | A test waits for a producer's probe | Stricter: six calls of six at one node, where five would do |
| ddba9d11 | In the world, a stream that starts in a void has no level until that ends, and a new spool's labels date from its start | Looser, in the voided time and while no program runs. Nothing was due in the one, and no flag was in force in the other |
| ddba9d11 | The world holds a stand-in's series against its machine's truth, and its operator gives `--trust-pauses` and awaits a planned term | As strict. A stand-in still fails the run for its hole, and the operator does only what the refusals say |
| 6f412ecb, 28af7e5b | `refused@SITE` stands for undeclared machines in the world | Looser, as the manual has it. All other labels must still fit |
| 3f92d6f6 | The world knows a stream that has only a substitute | Looser. It excuses a refusal, and never a figure |
| f257f41d | The benchmark's judge joins a machine's terms for `over` | As strict. It has one true value, as before, which is now the manual's |
| b4cc6657 | The slow twin looks back from a stream that returns with its term | Stricter about honesty: it demands a tail where it had demanded none. It now has the same rule as the code, so that rule rests on the world's seed 9300860 |
| 62a660e6 | A test of abandoned requests declares through another node, and waits for their count | As strict: exactly one for each route |
| e2d6d9ab | On arm64, a sliding quantile need not have the last bit of Prometheus's | As strict on amd64. On arm64 the reference fuses a product |
| 56aba19a | In the world, `refused@SITE` stands only for machines of its site | As strict. Other groups must still be answered |
| 2ad5faf3 | The world gives a reading that has come back 25 s to count | Looser in time alone, by as long as a spool may take to ask for a take-in. Each reading is still demanded |
| e2d6d9ab | On arm64, a sliding quantile need not have the bits of Prometheus's | As strict on amd64. On arm64 it must still be close, and no wider |
