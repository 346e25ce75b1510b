# A pair without an up counted twice

**Showed as.** Under `--whole-after`, two senders at one address gave a complete 16 for 8, as series and as a sum. So they did if only one of them had an `up`.

**Cause.** Without an `up`, nothing says which labels are a sender's, and the relay took all for the exporter's.

**Fix.** Two series wait as a hole until one connection has shown that they differ in a label of the exporter, or a flag says so. See [two senders](../two-senders.md#without-an-up).

**Test.** `TestSendersWithoutAnUp`. 15 of its 24 cases fail without the fix.

**Cost.** A sender that never sends two such series on one connection needs `--distinct-label`. A pair behind a forwarder [stays open](../two-truths/pair-behind-a-forwarder.md).
