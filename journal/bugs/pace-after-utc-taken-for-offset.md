# A pace or a date after UTC passed for an offset

**Found by** a tester of imports at 9fe1344d.

**Showed as.** Under `timestamp_utc_5min`, with `--timezone Europe/Berlin`, rows were stored two hours early. Titles such as `All times are UTC - 10 minute averages` and `Local timer interrupts` were refused.

**Cause.** Any digit after UTC made the zone doubtful, and then `--timezone` settles it. Any word that began with `time` counted as that word.

**Fix.** A short pace, a date or another time in UTC is no offset, and a timer is no time. Requiring the word to end at `time` would have missed `local timestamps`, so the harmless words are listed.

**Test.** `TestAPaceAfterUTCIsNoOffset`. It fails without the fix.

**Cost.** `UTC 1h` may be a pace or an offset, and a heading may name both UTC and another zone. Those are refused without `--timezone`, which then decides.
