# Sending again what an archive has lost

## Problem

A restore loses what came after its backup, and old disks lose what came after their snapshot. The producers had deleted all that
on its acknowledgement. They also made a restore harder: an agent that reached the new cluster first declared its machine from its flags, which
contradicted the backup whenever an administrator had changed the hold, the site or a stream. `restore --merge` then left that machine's readings out.

## Waiting

The spool stores the id of its archive, and declares nothing in another until it is told to. Each declaration first asks for the id, since a
client retries for 30 seconds, which is long enough to found a cluster at the same address. That is one small request more.

An archive that was restored and then lost without a backup of its own makes its spools wait again. The seeded world found that in 5 of 48 runs. It is right: a
backup of it may exist.

## Where they are kept

| option | verdict |
|---|---|
| in the spool's log | not built. The log has an index in memory, is read whole at a start, and copies what lives each time that a third is dead, which the sources' records see to |
| files that are appended to and deleted whole | chosen. No sync, no copy, and 40 bytes of memory a file. A power cut may cost the last seconds, which are a hole only if the archive loses them too |

A fact takes 16 bytes. Four are a checksum of its name, site, labels, period and hold, which is what decides the answers that count it. The term's number is
left out, since a reset changes it, and a term that is declared anew may have the same number and other labels.

The files were first aged by their time of change. In the seeded world, whose clock is weeks from the file system's, a restart then dropped them all. A wrong clock would do the same, so
they now have the archive's time.

On a disk of 8 MiB, kept facts grew to 6.3 MB. When the link was cut they all gave way, and 6.6 MB of unsaved ones fitted.

## Finding the holes

| option | cost for 40,000 agents of five streams | verdict |
|---|---|---|
| send everything again after a sign | 1.2 billion readings, and a silent loss stays | no |
| ask for two days of holes each hour | 56 questions a second, each over eight tiles that are mostly cold | only after a sign or a start |
| ask about the last write before the previous audit, and those since | as many, over the last hour | chosen. An archive loses a suffix of what it acknowledged, so any loss shows there |
| `over=count` with holes, in place of readings | smaller replies | is refused between a restore and its vouch, when it matters most |

Audits are timed in steps of the sources, not in minutes, so their share of the load is the same at any period. The urgent ones are spread over ten steps.

One spool of 50,000 sources, with three nodes in its process, on eight shared cores:

| | time |
|---|---|
| writing an hour: 6 million readings, which keep 96 MB | 41 s |
| an audit of all that | 3.4 s |
| a routine audit of one round | 2.0 s |
| filling it all after a restore | 14 s |

## Terms and retractions first

A fact that is sent again could make retracted time complete, or count under other labels. The spool used to work out a lost term from its flags and from checksums
of the listing, which knew nothing of an administrator's changes. It now stores the listing of each machine that has a later term or a retraction, and declares what is missing
as it was. A machine with neither costs nothing.

It knows only the listing that it last saw. A retraction from the last hour before the loss may be missing, so the vouch after a restore stays.
