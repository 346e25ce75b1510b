# The manual's procedures, as tests

The procedures had been matched to tests by their names. Most of those tests run nodes or only their inventories inside one process, set fields in place of flags,
or repeat a step until it works. `e2e/manual` takes the steps as they are written: nodes are processes, and commands go through a shell. A command is quoted
from its page, so the test fails if the page loses it. The archive has 48 machines and one gap. Afterwards every running node must give each reading, that gap
and the right sum with its bounds, and take a declaration and a write. Where the manual says that the cluster serves meanwhile, a client writes and asks throughout.

The package takes about three minutes on two cores, mostly in waiting. It needs `curl` and `jq`, as the manual does.

## What failed as written

| procedure | fault |
|---|---|
| securing a cluster; locking a thief out | [the new admin token got 401](bugs/new-admin-token-is-unknown-at-first.md) from nodes that were ready |
| recovering from a theft by a change of the CA | [the operator revoked their own token first](bugs/recovery-from-a-theft-locks-the-operator-out.md), and the thief's was left |

## Procedure and test

Tests are in `e2e/manual` unless a package is named.

| operations.md | test |
|---|---|
| `lacuna up`, and starting a killed node as it says | `TestStartingANodeOfUpAgainAsItSays` |
| setting up across machines; scraping with a read token | `TestSettingUpAcrossMachines`, on loopback |
| restarting | `TestRestartingOneNodeAtATime` |
| adding, draining, activating and retiring a node; its return from an empty folder | `TestAddingDrainingAndRetiringNodes` |
| upgrading; going back; beside a dead member | `e2e`: `TestAnUpgradeRollsAndThenSwitchesFeaturesOn`; `TestUpgradingBesideADeadMember` |
| rehearsing on a copy | `TestRehearsingOnACopy` |
| one node or all have crashed | `TestStartingNodesThatHaveCrashed` |
| a lost disk | `TestReplacingEachDiskInTurn` |
| a disk from a snapshot | `TestStartingOnASnapshot` |
| a machine that is gone for good | `TestRemovingAMachineThatIsGoneForGood`, `TestStartingANewMachineUnderTheOldName` |
| damaged files | `TestDamagedFilesNeedNothing` |
| a full disk | `e2e`: `TestAShorterRetentionFreesDisksThatAreAllFull`, on disks in memory and through the client |
| all clocks jump, or all nodes were off | `e2e`: `TestAJumpOfMostClocksDeletesAndBlocksNothing`, `TestAClusterThatWasOffComesBackByItself`; `cli`: `TestConfirmingClocksThatWereSetRight` |
| two nodes of a shard are down | `TestBringingBackOneOfTwoNodes` |
| a crash just after a peer fell silent | `TestACrashBesideAPeerThatHasJustFallenSilent` |
| a return after another node has died | `TestReturningAfterAnotherNodeHasDied`, `TestReturningAfterAnotherOfFourNodesHasDied` |
| a restart of all beside a lost zone | `TestRestartingAllNodesBesideALostZone` |
| three nodes stopped in turn | `TestStartingTheSecondOfThreeThatWereStoppedInTurn` |
| a restart during a move | `TestBringingBackAFormerHolder`. It crashes both nodes once a seat has moved, and does not insist that one waits for the other |
| two lost disks | `TestGoingOnAfterTwoLostDisks` |
| a fork, and readings in a folder that was set aside | `TestTakingReadingsFromAFolderThatWasSetAside` |

| membership.md | test |
|---|---|
| adding a node without its own entry | `TestAddingANodeThatLeavesItsOwnEntryOut` |
| another address and zone; all at once | `TestChangingANodesAddressAndZone`, `TestMovingAllNodesAtOnce` |
| a dead node of three | `TestAddingAFourthNodeAndRemovingTheDeadOne` |
| no leader: most voters are down | `TestStartingMostVotersOnEmptyDisks` |
| no leader: the other two causes | `TestReturningAfterAnotherNodeHasDied`, `TestACrashBesideAPeerThatHasJustFallenSilent` |

| security.md | test |
|---|---|
| adding a host name, or renewing | `TestAddingAHostName` |
| a lost admin token | `TestReplacingALostAdminToken` |
| securing a cluster | `TestSecuringAClusterThatBeganOnLoopback` |
| a theft; changing the CA | `TestRecoveringFromATheftWhileServing`, `TestLockingAThiefOutAtOnce` |
| renewing an agent's token | `TestRenewingAnAgentsToken` |
| a site runs itself; after a misuse | `TestASiteRunsItselfAndIsSetRightAfterAMisuse` |

| other pages | test |
|---|---|
| cells.md: giving an archive cells; a popular region | `TestGivingAnArchiveCellsAndSpreadingARegion`, with twelve nodes and an agent |
| backup.md: after losing a cluster | `TestRecoveringFromALostCluster`, with an agent and an import. The one of that name in `cli` has `--merge` |
| backup.md: days that had expired | `TestVouchingForDaysThatHadExpired`; `backup`: `TestExpiredDaysAreRefusedUntilAnOlderBackupIsRestored` |
| time.md: the retention | `TestChangingTheRetention` |
| time.md: a wrong time was believed | `e2e`: `TestAnArchiveWhoseHorizonIsInTheFutureCanBeFreed`, `TestAMachineThatIsStuckInTheFutureCanBeFreed` |
| changes.md: a ticket; calling a change off | `TestChangingASettingWithATicket` |
| changelog, step 1: node by node; going back; no reset meanwhile | `e2e`: `TestAnUpgradeFromAnEarlierProgram`, and the new `TestGoingBackToAnEarlierProgram` |
| changelog, steps 2 and 3: backups, agents and spools | `e2e`: `TestABackupOfAnEarlierProgramRestoresWhole`, `TestAnAgentOfAnEarlierProgramFeedsThisOne`, `TestASpoolOfAnEarlierProgramOpensWhole` |
| changelog, step 4: the Slurm commands | `agent`: `TestTheSlurmRecipesGiveNoZeroThatTheyCannotKnow`, which reads them from the manual |

## Without a test

- A process's clock cannot be set by itself, so the procedures about clocks keep their tests in one process.
- These were followed once, and worked: `go install`, `deploy/release`, and taking an agent back to the second version by removing its spool.
- `lacuna restore` during an upgrade was tried once. It refuses, as the changelog says, but the run took over six minutes, since the command tries for five. So the test leaves it out.
- The systemd units were not run, and neither was the second version's upgrade step for holds.

## A wrong turn

The first test of `lacuna up` told the program from the tests by the binary's name. `up` starts its nodes by the resolved path, so each node ran the whole package again.
