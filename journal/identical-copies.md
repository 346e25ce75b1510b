# A copy of a whole virtual machine

**Problem.** A virtual machine with 8 jobs is copied with its card's address. The original has no link from then on, and the copy has one. The total is a complete 8, where 16 run.

**Which claim is wrong.** None that the copy makes. Its readings are true, and after a reboot it claims no pause unless it has `--trust-shutdowns`. What is wrong is the inventory: it has one machine,
and two run. So there is no claim to leave out. Somebody would have to declare a second machine.

| what could tell the copy | verdict |
|---|---|
| the board's id (SMBIOS UUID) | chosen. Tools for cloning mostly change it. It was compared only if the agent had run as root from its first start, and had a card with a permanent address. The shipped unit does not run as root |
| the board's serial number | also for root alone, and mostly empty or derived from that id |
| the generation id | Linux reseeds its random numbers by it, and has no file that shows it |
| `machine-id`, file system ids | are copied with the disk |
| a stand-in at each boot of a virtual machine | makes totals incomplete after every reboot, until somebody answers. A flag that answers for good is copied too, and a copy of the memory has no boot |

The unit now copies the id for the agent at each start. `LoadCredential` would do that too, but a line that may fail also serves machines that have no id. The spool keeps its hash apart from
the cards', so it is learnt whenever it is first seen, and a start that cannot read it changes nothing. On real agents that were handed different ids, the total is 8 to 16. No real hypervisor was tried.

## What has no fix

Take a copy with the same disk, name, cards and board. In one history the machine is stopped, and started again. In the other it is stopped and copied, and both are started, one of them without a link.
The one with a link reads the same bytes in both, so it sends the same. The other sends nothing. The archive must give one answer to both, and 8 is the truth in the first. With a copy of the memory, the
first history is any machine that simply runs, so no total could ever be complete.

This is the state of any machine that has never had a link: a copy with a name of its own is just as absent from totals until it is declared. The promises' one exception covers both, a declaration that
corrects the past. The script now also demands that correction: once the link is back, the same range has bounds around 16.
