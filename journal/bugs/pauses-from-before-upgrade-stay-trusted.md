# False pauses from before an upgrade stayed complete

Scripts: `pauses-from-before-upgrade-stay-trusted`, `declared-former-hold-leaves-false-pauses`, `restored-release-term-has-no-former-hold` and `backlog-after-upgrade-widens-gap`. **Found by** testers of the fix for
[shorter holds](shorter-hold-saves-refused-and-repeated.md).

**How it showed.** Under f8b9c46, a term shortened a hold from 6m to 1m, and a producer went on with a reading of 8 every four minutes. After the upgrade,
or a restore of that release's backup, the level was still 2, complete.

**Cause.** That release kept no record of which hold a producer went by. Each of its facts is one without a hold, but only facts that came after the upgrade had their time doubted.

**Fix.** Its facts are treated like any others without a hold, on each of the three ways in.

| way | what happens |
|---|---|
| the upgrade | the change that switches feature set 2 on declares each source with a shortened hold `unaware`, from its start to ten minutes ahead, which is as far as a fact may lie (`inventory/switchon.go`) |
| this program restores an earlier backup | it works out the former holds, and declares the time that the facts reach before it writes them (`backup/unaware.go`) |
| f8b9c46 restores into upgraded nodes | its terms get former holds, so its writes declare their own time (`inventory/holdcut.go`) |

Only the parts of pauses that the former hold would have bridged are doubted. Other machines, earlier terms, time at the new pace and the rest of a long pause stay complete.

**What went wrong first.** The fix had been weighed and dropped, since it also doubts true short pauses. Nothing tells those from false ones, so unknown is the right answer.
The changelog then gave a step for the operator, and at first the wrong one. A restore cannot doubt every shortened term that lacks a former hold: upgraded archives have
such terms too, declared whole or taken back. So `/v1/cluster` says whether the archive keeps former holds, and a backup that has such a term notes that in its header.
I expected the upgrade test to fail, as f8b9c46's `lacuna check` shortens holds and means its pauses. It holds those answers only to the truth, and passed 12 runs of 12.

**Tests.** `TestAnUpgradeGivesEarlierTermsTheirFormerHolds`, `TestPausesUnderAShorterHoldAreDoubtedIfTheirArchiveKeptNoFormerHolds`, on a backup that f8b9c46 made, and the case
"an earlier restore" of `TestOnlyAHoldThatShortensUnderAProducerIsMarked` each failed without their part. `TestPausesUnderAShorterHoldStayIfTheyWereMeant` fails
without the note in the header. On processes, the first and the third way give 2 to 50.

**Cost.** True short pauses of such sources are unknown until an administrator takes the doubt back, also those of the ten minutes after the upgrade. Their levels are
worked out from the readings. f8b9c46 knows no such field in a header, and refuses those that it does not know.

A tester of d48dd04 found that a restored term of f8b9c46 had no former hold, so that later writes made false pauses too. The second way mends that, also for a backup taken during the upgrade.
The same tester saw `missing` go from 23 to 114 with the first late reading after an upgrade. It goes to 119 at the upgrade, and only falls from then on. That one step cannot be avoided: the
earlier count trusted that the absent readings would keep to the new hold.

**Limit.** If the term with the longer hold had expired before the upgrade or the backup, nothing says that there was one. That [stays open](expired-longer-hold-leaves-false-pauses.md).
