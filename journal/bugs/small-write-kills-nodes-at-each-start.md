# A write of 1.4 MB killed the nodes at each start

**Found by** an outside test of limits at 0db567d4.

**Showed as.** 32 scrapes of 2,000 series of 16 KB were acknowledged. All nodes of 2 GiB were killed, and again when they
read their logs.

**Cause.** Each replica unpacked every list into its dictionary, whatever it held already. A flush then put all 32 targets
into one band.

**Fix.** Lists stay packed beyond a room that the shards share, and bands end by the bytes of their names. A write may unpack
to 256 MiB, where it was 1 GiB. See [the entry](../weighed-series.md).

**Test.** `TestHeadsUnpackNoMoreThanTheirRoom`, `TestListsThatStayPackedGiveTheSameAnswers`, and the script
`e2e/known/scripts/limits/small-write-kills-nodes-at-each-start.py`.
