# A passed label in a spool of the fourth version

**The two truths.** The spool says that a machine has `gpu="a"`, and not which series showed that. After the upgrade an `up` comes with `gpu="b"`, and a stream without the label.
Either that `up` had `a` and has changed, so the stream belongs to `b`. Or it always had `b`, and the job that has `a` is behind in another queue.

**The bytes** are the same until that job comes, or the value has lapsed after 2 minutes and 4 intervals. The past is then put right, with a stand-in.

**What we tried.** Letting the new value win moves a machine whose jobs disagree for good. The series that have the new value themselves now count under it at once, which is right in both. For a stream without the label, no place is.

**What ends it.** Not changing the label while the relay is stopped for this upgrade. Later spools keep their witnesses.

`TestOpenALabelOfAnUpChangesLateAfterAnUpgrade` shows it.

**A second reader** agrees, by reading. The spool lacks the fact, and both histories send the same `up` until the other job is heard.
