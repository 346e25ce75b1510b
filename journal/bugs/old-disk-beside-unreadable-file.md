# A passing read error beside an old disk hid saved readings

**Found by** reading 9350714, and then shown with processes at d48dd04.

**How it showed.** A and B saved 60 readings while C was paused. B went back to a snapshot from before, and all started while A's day files gave EIO. After 12 s the shard
answered with 60 readings of 120, and took writes. The others were a hole until A was restarted with a sound disk. f8b9c46 never got them back.
A lost retraction would have gone the same way, in a complete answer; that was not run.

**Cause.** A gave its file up beside starting peers that knew of no loss. A disk from the same life as the last one does not know of its loss, and nor does anyone else.

**Fix.** A file is given up only while both peers serve, as before that commit. Also, a file that was given up while others were still unreadable used to be set aside
as soon as those could be read, whatever had become of the peers. It waits for the peers again. In the same run, questions are refused while the error lasts, and
then have all 120 readings.

**Tests.** `TestAnOldDiskThatNobodyCanTellHidesNoFactOfAnUnreadableFile` and `TestAFileIsNotSetAsideOnAnEarlierWord` failed before.
`TestAFileThatIsUnreadableAtAStartOfAllIsCopiedFromPeers` pinned the unsafe rule. Its successor expects the wait, and then the same repair once the peers are trusted.

**Cost.** [The stop](full-restart-with-bad-sector-stops-shard.md) that 9350714 had ended is back.
