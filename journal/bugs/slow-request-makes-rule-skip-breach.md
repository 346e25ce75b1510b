# A slow request made a rule pass over a breach

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** no alert from windows that meet exactly.

**Cause.** We had guessed that evaluators ask promptly. vmalert rounds its time down to its interval, so most of its requests are over 5 s late, and got the node's time.

**Fix.** vmalert gives a `step`, of five minutes by default. Such a request is moved by exactly the lag for that long, and a minute more.

**Test.** `TestARulesTimeDoesNotJump`, which fails without the fix.
