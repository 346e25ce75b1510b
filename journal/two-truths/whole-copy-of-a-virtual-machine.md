# A whole copy of a virtual machine

| | history | true total |
|---|---|---|
| wrong | A machine is copied with its disk, name, cards and board id. The original runs on without a link, and the copy has one | both |
| plain | The machine reboots, or is moved to another host | one |

**The bytes.** The copy's agent finds its own spool, with its own stamp and hardware. Its boot id is new, as after any reboot. If memory was copied too, even that is the same, as after a live migration.
Nobody has fed the name since the spool's last reading. The original sends nothing. So the agent and the archive get the same in both.

**Tried.** A stand-in for each new boot id would leave totals incomplete after every reboot, until somebody retired it. A hypervisor's generation id changes for a copy, but also for a machine that is put back on its snapshot, and few guests show one.

**What ends it.** The original's link: its readings then conflict, it takes another name, and the past is corrected. Or give the copy its own `--machine`, cards or board id, as hypervisors do by default when they clone.

**Shown by** `whole-vm-copy-passes-for-cut-off-original`.

**A second reader** agrees. An original that sends nothing cannot be told from one that is gone, and `/etc/machine-id` and the keys of SSH are copied with the disk.
