# Testing stand-ins, kept facts and waits

Real agents and nodes, write tokens, and spools of the last release, tried by somebody who had not written [these](stand-ins.md) [designs](kept-facts.md).

## What was wrong

| case | it gave | now |
|---|---|---|
| a clone of a virtual machine, with the original's card address | one machine, complete | a stand-in |
| old disks lose a term, and the agent has a write token | its backlog under the earlier labels, and a complete zero under the right ones | the listed term ends where the lost one began, and the readings wait |
| a spool of the last release is upgraded after its cluster was lost | no wait | it waits for the archive `unknown` |
| such a spool knew a term that the backup lacks | the term was forgotten for good, since the fields that recalled it had been dropped | they make a listing |
| a name is declared, and has no reading yet | a stand-in for a copy on the same hardware, and none for a new spool on other hardware | the first declaration has the feeder |
| a double and its original are both retired | a complete zero in a slot in which the agent ran | a tail |
| a period changes and changes back without a link | [a twin](bugs/offline-restart-over-seams-leaves-twin.md) | none |

## What hardware proves

Different hardware proves two machines. Equal hardware proves one only if nobody can copy it, and a hypervisor copies addresses and the board's id alike.

| option | verdict |
|---|---|
| trust the board's id as root | it is in the definition of a virtual machine, which is what gets copied |
| trust any address that has a maker's prefix | VMware, Xen and VirtualBox have such prefixes |
| a stand-in at each boot of a virtual machine | ends every case, and makes each reboot an operator's job |
| trust equal hardware only where the processor reports no hypervisor, and ask at each start whether the name has later readings than the spool | chosen. It costs a question for each stream after a reboot, and `--replaces` after a virtual machine is installed again or rolled back |

A copy whose original has saved nothing since is still one history with a reboot, for the agent and for the archive.

## Lost terms

Letting any token backdate terms after `--trust-disk` would be exact, as it is after a restore. But nothing tells from when: founders on old disks record time until the first receipt. Any token may
end a term in the past and say that readings wait, so the spool does that. It cannot put a term between two others, so one that is over gets a stand-in.

## What held

Six agents went through old disks of all nodes. One was killed every few seconds while it sent again, and one had a flipped byte and a torn end in its kept file. Each got its lost readings back. A reset's dropped reading is refused, and
the lost one beside it is saved. On a full disk of 8 MiB, kept facts give way and no reading is dropped.

Audits, as processor time of three nodes together, on eight busy cores. The archive had 2,000 machines of five streams, with two days at 30 s:

| audit | one at a time | 2,000 at once |
|---|---|---|
| two days | 14 ms, the first time | 3.0 ms each, 2.1 s in all |
| an hour | 6.7 ms | 1.3 ms each, 0.8 s in all |

None failed. By those figures, 40,000 agents take 0.4 to 1.9 cores for the five minutes after a `--trust-disk`, and under 0.1 in routine. The files were in the page cache, and the
requests shared one client without TLS.
