# A write was acknowledged on an inventory of any age

Shown by `expired-end-lets-stale-write-vanish` and `write-after-reset-vanishes`.

**Found by** an outside test of requests that change the inventory, at f8b9c46.

**How it showed.** A node was paused while a machine was retired and revived, and the horizon passed the old term's end. The
node woke, took 8 readings, and answered 200. No query found them. After a reset, 10 of 10 went the same way.

**Cause.** A node resolves names on its own inventory, and refreshed that only in order to refuse. End facts at the replicas
were the one guard. A reset saved none, and expiry deletes them.

**Fix.** Rule 29 of docs/internals/replication.md. Every replica message already carried its sender's durable revision. The origin
keeps that of the serving peers that confirm a batch, and replies with the higher of it and its own. A batch that no
serving peer took part in passes a barrier instead. `ingest/fence.go` catches up if that revision is ahead, and sends the
write again only if one of its own facts lies in a source that has ended, or its machine has changed sites.

**Tests.** `TestAWriteIsAcknowledgedOnlyForTheCurrentSource` (ingest) and `TestAWriteReportsAChangeThatOnlyThePeersHave`
(replica). Each failed with its half of the fix taken out. `protocolmodel/revisions` came before the code. It holds with the rule,
and loses a write without any one of its six parts.

**Choices.**

- A starting replica sends HAVE for what it learns from the third, and may have an old disk. So only a serving peer's
  revision counts. The model has that trace.
- The highest revision that the node has heard from anybody would have been simpler. But one that only a dead node has
  would then cost every write a refresh.
- Sending again whenever the revisions differ would starve writes while machines are declared. Sending only the misfiled
  facts needs a merge of verdicts, for a case that is rare. So the test is by fact, and the repeat is of the whole write.
- The revision ends the reply to a forwarded write, where f8b9c46 does not read. So it needs no switch of features, and a node
  that missed that switch is fenced too. An origin of f8b9c46 tells no revision, so the fence is whole once all are upgraded.

**Cost.** A new fact costs no message and no sync. A batch that is wholly saved already, or in conflict, costs one round trip
between replicas, and fails if no second replica answers; before, one replica answered alone. A node that is behind
refreshes once, for all the writes that wait.
