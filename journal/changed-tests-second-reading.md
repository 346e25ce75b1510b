# A second reading of changed tests

A test that is changed must stay as strict as it was. Each change below was read by someone who did not write it.

| commit | the change | verdict |
|---|---|---|
| b6fbb853 | The importer's stories, the world's imports and the tests of voids pass `--through` | As strict. They expect the same complete answers, and `TestAnImportClaimsNoTimeThatItHasNotSeen` covers imports without it. The world no longer draws those |
| | Ten counts of `missing` and one pair of bounds rose | They are still compared exactly. The product is looser on purpose, since a silence begins earlier |
| | The tests of zones in prose are deleted | Their rule is gone. `zones_test.go` demands a stop for every bare time, which includes all that stopped before |
| | `import.txt` asks for nine minutes in place of ten | It follows from the last row closing only its slot. A complete answer is still required |
| 48f8bc2b | `copyDisk` and `startOn` delete the progress file | As strict. The new evidence would otherwise end these tests before the rules that they test |
