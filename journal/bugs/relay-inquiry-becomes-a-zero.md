# An inquiry was saved as a reading of 0

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-inquiry-becomes-a-zero`).

**Showed as.** Only 8 was ever sent, and a machine that was admitted after a dispute had dozens of readings of 0.

**Cause.** Handing an entry to a source's successor overwrote the field that marks an inquiry. Inquiries from before the dispute
waited for ever.

**Fix.** An inquiry stays one, and those of the old name are asked.

**Test.** `TestAnInquiryIsNeverHandedOverAsAReading`. It failed before.
