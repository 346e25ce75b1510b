# A producer that is slower than its hold

**The two truths.** A stream is declared by hand with a hold of 1 s. Its producer reads every 2 s and numbers on, while its machine runs. Or it reads at every second for which the machine is on, and the machine is off in between.

**The bytes** are the same declaration, and consecutive numbers 2 s apart, in writes that state no hold. That is the definition of a pause.

**What we tried.** To refuse writes that state no hold would break every producer that follows the manual. To doubt their pauses would make every machine that is switched off a hole.

**What ends it.** `"require_hold": true` in the stream's first declaration, which was accepted and ignored before. A write without a hold then gets 503, and one with a longer hold is refused. A producer that states a hold and does not keep it cannot be helped.

The script `step-beyond-hold-passes-for-pause` shows it, and `TestAFirstDeclarationCanRequireTheHold` the mend.

**A second reader** agrees. A machine that is off in every other slot is unlikely, but a stream that reports only while a job runs has the same numbers and times.
