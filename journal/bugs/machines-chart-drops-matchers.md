# "Chart this machine" changed the question

**Found by** an outside test of the page at 0db567d4.

**Showed as** a complete 120 for 45.

**Cause.** The link began its matchers afresh, which is right only for streams.

**Fix.** It adds the machine to the view's matchers.

**Test.** `TestPageInUse`, in the part "what a click or a download keeps". It fails at 0db567d4.
