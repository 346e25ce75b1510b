# Another host's exporter counted as off with its agent

**Found by** a tester who read the agent, as a lead.

**Showed as.** With `--trust-shutdowns`, totals of a remote exporter's series were a complete nothing while the agent's machine was suspended.

**Cause.** The agent claimed the pause for all its sources.

**Fix.** It claims none for a `--scrape` whose host is neither loopback nor the machine's own name.

**Test.** `TestAMachineThatWasOffSaysNothingOfAnotherHostsExporter`.
