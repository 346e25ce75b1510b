# Machines that share a name

## Problem

A second site's `node001` was never declared, so its site read "5, complete" where 25 jobs ran, and its 403 stopped a relay from
declaring any other machine. Two clones took one source from each other in turn: "24.4, complete" for 8 and 40.

## Options

| option | verdict |
|---|---|
| names that are unique only within a site | changes every write, the listing and all stored formats, and does nothing for clones |
| the agent exits | the machine is then in no total, and that total is complete |
| an identity for each machine, kept by the archive | `machine-id` and the spool are cloned with the image, and the hardware's id needs root and changes when a disk is moved |
| the loser takes another name | chosen. It needs no change to the archive, and no person |

Across sites the name is `NAME@SITE`, which a lost spool finds again. It is used only after the archive has taken it, since a 403 may also mean a
token for the wrong site. A dot was avoided, because `node01.ayr` is what an operator would rename the host to.

## Telling a rival from one's own past

A conflict also follows a rolled-back disk or clock, and `machines close`. Renaming then would leave the true name a tail for ever. A write token
cannot read, so the only instrument is another write: an epoch that begins after the first conflict, by the archive's clock, and conflicts too, was
met by something that is still running. The refused readings are held until that is settled, and follow the machine to its new name.

- **Who keeps the name.** Without more, whoever is first to a slot does, and the name's history changes machine. A new epoch therefore waits one period.
- **The phase is random now.** It came from the name, so two clones that started together sent identical facts, which do not conflict.
- **A relay may not count its rival.** Two relays behind a pair of Prometheus servers have the *same* machines, and renaming would double a complete total.
  So there the new name gets no readings, and is a tail, until an administrator admits or retires it.

With a period of 1 s, the original kept 45 readings of 45 under its name while its clone ran.

## Two agents on one machine

Somebody runs the agent by hand while the unit runs too. The two have different spools, so the second took a new name, and the machine
counted twice in a complete total. That is likelier than a clone.

| option | verdict |
|---|---|
| a lock file | the unit's user and the operator share no folder that both can write |
| the second agent exits | containers with the host's network and one name would be in no total |
| an abstract socket for each agent, and a rival on the same kernel is treated like a relay's | chosen. The total is incomplete until a person decides, and nothing is dropped |

## A clone that does not stay

Telling a rival from one's own past takes about four periods. A clone that stopped sooner was in no total, and the total was complete. So was one
in which a clone had won a slot and gone, since the original's reading was dropped.

| option | verdict |
|---|---|
| rename at the first conflict | a machine that meets its own past would leave its true name a tail for ever |
| leave a hole when the agent stops with a dispute open | misses a clone that is killed |
| declare the new name at the first conflict, and retire it if there was no rival | chosen. It costs one retired entry for each such conflict. A lost or rolled-back spool alone causes none |

With a write token, the time before the new name's declaration is [a tail too](waiting-readings.md).

## What cannot be mended

- **While the original has no link, nothing shows that there are two.** That now leaves [a stand-in](stand-ins.md), from the clone's start.
- **A machine's own facts that are saved a few minutes ahead look like a rival,** if the spool that knew of them is lost. It takes a new name. The old one
  becomes a tail, so no total is wrongly complete.
