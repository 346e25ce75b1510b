# Many new machines took half a minute to leave a relay's spool

No reading was lost, and no answer was wrong.

**How it showed.** The first samples of 2,500 new machines, with 20 streams each, took 34 s to be saved, and those of the next 2,500 took 54 s. The fourth version took 4.5 s.

**Cause.** They waited for nothing. For each new machine, `addsNoStream` copied and searched all sources that were being declared.

**Fix.** The machines that it looks for are collected once. The same batches then took 13 to 19 s, on a host with a load of 75.

**What is left.** Half of the relay's processor time now goes to `lend` and `takeBack`: the sender of backlog reads the waiting readings again and again while their machines are declared. That is not mended.
