# Fields that nobody drops, and versions that agree

## Records

Gob skips a field that the reader lacks. Renaming `Stream.Outliers` lost a broken limit, and every test passed.

| option | verdict |
|---|---|
| replace gob by a written format | Clean, but the old decoder must stay, and each new field costs code in three places. |
| encode again and compare | Gob's type numbers depend on the process, so the bytes differ. |
| compare the types that gob sends | It sends unused fields too, so an old node would refuse all that a new one writes. |
| **the writer lists the fields that hold a value** | 38 bytes more in a record of one machine (1,215), and 44 of the 349 ms for 400,000 machines, on a busy machine. |

The samples are filled by reflection, so a new field cannot be forgotten. The first run of the test found that two machines
which differed only in their hold were stored as one list of streams.

## Versions

Nodes compared one string for equality. A version for each message would let pairs differ, but a stored format or a barrier
concerns all replicas at once. So there is one number for the cluster, in the inventory, which the leader raises when every
member reports it. A silent member holds it back, since it may return with the old program.

The first release cannot take part. Giving it a false cluster id would have put our own text in its log, but it answers that
by advising an empty data folder. So the magic changed. A new node among old ones then advised `--trust-disk`, because they
seemed absent; readiness now names a refusal first.

## Testing an upgrade

The earlier program loads the cluster, and its own `lacuna check` drives and judges the upgrade, so the test also shows that its
clients keep working. From the first release it found 18 violations, of which the five that it spelled out were in PromQL replies, whose series changed on purpose.
Without those replies it finds none. So the test is told which kind of request the changelog changes, and the new program's check judges that afterwards.

No second set of features exists yet. Building a second program with another constant would cost CI a compilation of most of the tree, so the test binary claims
one more set when it runs under another name. That shows the agreement, the way back and the switch, but no real difference in messages.

By hand, with 36 million readings, running agents, relays and producers, and nodes both stopped and killed, all matched but one thing that
the test never does: the *earlier* program backing up the *upgraded* cluster. Its file passed the check, but had no numbers for terms, so a restore
refused every machine whose agent had been upgraded. A node cannot tell that backup from any other reader, so the restore now numbers the terms and
splits their readings. For 300 machines with three random terms each, readings and holes then equal the original's.
