# A machine of which the archive has not heard

| | history | true total of the site |
|---|---|---|
| wrong | Machine B is installed at T, and runs 8 jobs. It has no link | A and B |
| plain | There is no machine B | A alone |

**The bytes.** The archive gets the readings of A in both, and nothing else. Agents do not know of each other, and a relay learns of a machine from its samples or its sender's targets. An archive that doubts the first doubts every total of every site for ever.

If the spool of B is then lost, and B connects at U with a new one, it sends what a machine sends that was installed at U. Its uptime is no evidence, since a machine may run long before it is meant to count.

The same holds for a known machine that is cut off and gets another label, site, limit or metric. Its silence is that of a machine which has kept them.

**Tried.** A hole that may have any label at its site left 26% of one rack's totals complete where 85% are today, by arithmetic for 1% of silent machines. It still missed machines of which nothing had been heard.
To refuse the late readings would keep `missing` from growing, and the wrong total with it.

**What ends it.** Declare the machines beforehand with `lacuna machines apply`, and make a change of labels with `lacuna machines change`. A declared machine is a tail until it reports.
The argument also ends with the first word of B: that is a [late description](../late-descriptions.md), and each answer that it touches names it.

**Shown by** `missing-grows-after-declaration` and `lost-spool-alone-knew-machine`.

**A second reader** agrees. With a real agent and relays that were cut off and got other flags, no answer changed without a new correction. Nor did one after any of 348 random declarations and writes about the past.
