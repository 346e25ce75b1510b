# A pair behind another Prometheus

**The two truths.** Two servers scrape one exporter, differ in `monitor`, and write to a third Prometheus, which writes to the relay: the total is 8. Or one Prometheus has two targets with one job and instance, which differ in `monitor`: it is 16.

**The bytes** are the same connection, the same `User-Agent`, and two `up` series with their counts. So they are behind a proxy that shares its connections and adds no header, or a forwarder whose name we do not know.

**What we tried.** To trust no connection would give every Prometheus with two probes of an instance a hole until it gets a flag. We do that for the programs that mostly forward, and behind a proxy that says so.

**Without `up`,** a forwarder that does name itself hides a pair too. One vmagent that drops `up`, or one Telegraf, sends `jobs{gpu="a"}` and `jobs{gpu="b"}` in one request. So does one that forwards two senders whose external label is `gpu`.
To doubt both would hold back every such sender that has one kind of device. A `--sender` that shows the external label ends this case, which `TestOpenAForwardedPairWithoutAnUpCountsTwice` shows.
A second reader agrees, from the code and that test, with no real forwarder. Equal values prove nothing, since idle devices give them too. Nor does a label that every series has with the same two values, since an exporter of devices gives that.
And two senders that align their scrapes give the same times.

**What ends it.** `--sender`, since the third server lists neither target, or `--replica-label monitor`.

`TestOpenAPairBehindAnotherPrometheusCountsTwice` shows it.

**A second reader** agrees. Real servers gave 16 behind a third Prometheus, and bounds around 8 with `--sender` or behind vmagent. Equal series and values are no proof of a copy, since two probes can give them too.
