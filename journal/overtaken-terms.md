# Lost terms that nobody can give back, and labels that nobody knows

[A lost term waits](lost-terms-wait.md) for an administrator. But no term can begin before a saved fact, an end or another term. So if somebody fed, changed or retired the machine after the
restore, the spool dropped that term's unsaved readings. Reading the code for that showed four more cases of the same kind:

| case | it gave |
|---|---|
| the lost term still runs | its backlog was saved under the earlier term's labels |
| the administrator's new term gets the lost one's number | no loss was noticed, since terms were compared by number. Likewise the wrong labels |
| the spool has a write token | all readings waited for a `lost-terms.json` that the archive refuses |
| the lost term had a finer period | readings that shared a slot of the earlier term were dropped |

## Where the readings go

Terms are now compared by time. Wherever a remembered term's readings would go to a term with another site, other labels or a coarser period, that time is displaced. A term that was declared since
stands, from its `since` on.

| option | verdict |
|---|---|
| hold them until an administrator lets them into the listed term | the wrong labels for good, and a slot that the other producer has fed still has no room |
| let the catalog insert a term | saved facts would have to move to another source |
| give the stand-in sources of its own in the spool | agents and relays would take them for machines that are due |
| send them under a stand-in's name, from the sources that they have | chosen. It is what a restore does with a term that no longer fits |

The stand-in and the name are one machine, so the name's slots are retracted first. Retracting the whole term was simpler, but would hide the other producer's readings also where the spool has none.
So only the slots of the readings that are sent are, and only once the stand-in is admitted. Stand-ins are declared in batches, and a plain `admit` takes them all. At first it needed a matcher, which left them out of `status`. With 200 machines, a write token,
the relay killed once and a node killed, all 6,000 waiting readings arrived, and newer ones were saved before the mend.

What it costs: a total with both names stays incomplete in that time. Each reading gets an epoch of its own, so pauses between them are tails.
The stand-ins have a record of their own, since the spool's state is encoded at every commit.

At first, kept readings were not sent again to a stand-in, and what a stand-in had acknowledged was not kept. So the first restore lost the term's saved readings, and a second the rest.
Now both are kept under the lost term's checksum, and an audit asks for the stand-in's holes too. It retracts a slot under the name in one round, and sends the reading in the next.

## One rule for refusals

A refused reading is dropped only if nobody could have it saved.

| place | verdict |
|---|---|
| `expired` | dropped. The horizon does not go back |
| `conflict`, sent alone | dropped. Its slot has another reading, and a reset frees only time that is ahead |
| `invalid`, sent alone | was dropped whatever the reason, also if the listing had changed since it was last seen. Now it waits, and the machine is listed again |
| `invalid`, after the stream's own end | dropped. The end is an administrator's order, and never moves. A term backdated to it is possible only while no other stream has a later fact. Keeping an unwanted stream would crowd out the kept facts, and a stand-in would bring back a sensor that was switched off for being wrong |
| a double that an administrator has retired | dropped, by that order: they are copies |

That end was once taken too far. If a later term had brought the stream back, and a restore lost that term, its readings lay after the end again, and were dropped unless the term could be given back as it was.
Now the time between two terms waits for an admission whatever ended before it, and a lost term that revived a stream gets a stand-in like one with other labels.

## Labels of which only a checksum is left

A spool of the third version now stores the listing of every machine with a later term at its first contact, also of those that have nothing to send. If the archive is lost before that, the labels are nowhere.

| option | verdict |
|---|---|
| refuse the vouch | the spool may come back after it |
| a stand-in that matches every matcher | a grouping by the label is still complete without it |
| a wait of the site, as for a restore | a new stored field, which has no time and refuses totals that are right |
| a label on the stand-in, which makes nodes refuse questions that go by labels at its site | chosen. It has a time, travels in backups and ends with the stand-in |

The spool knows only its latest term. If the backup lacks earlier ones too, their labels are unknown as well, from the machine's last saved fact on. That was missed before, whenever the latest labels were known.
If the change can only be repeated from now on, the checksum tells whether the new labels are the lost ones. If they are not, the time before stays unknown to such questions.

Between a vouch and the upgraded spool's first word, the archive has the same bytes whether or not labels were set after the backup. That is so for any spool, and is just what the vouch asserts.
Its question now names sites and labels too. Waiting for every agent's word would never end beside one dead machine. See `early-vouch-lacks-labels.py`.
