package main

// budget counts the faults and rare steps of one run.
type budget struct {
	wipes, rollbacks uint8
	restarts         uint8 // full starts on a current disk
	withdrawals      uint8
	fenceOuts        uint8 // it takes two for both survivors
}

// variant breaks one rule of docs/replication.md, or goes beyond what the rules promise. Zero is neither.
type variant uint8

const (
	ignorePending variant = iota + 1
	offerBeforeSync
	keepRivals
	confirmBeforeSync
	ackSettled
	shareOldBarrier
	barrierNoPush
	barrierNoPull
	showSettled
	unfencedOffers
	unfencedHaves
	unfencedReplies
	fenceNotDurable
	copyWithoutTicket
	neverWithdraw
	withdrawAtOne
	offerDoomed
	joinerEndsWithdrawal
	keepOldDisk
	noRounds
	ownPlusOne
	copyFromOne
	voteWhileStarting
	dropPendingAtStart
	joinerGivesNoCopy
	copyBeforeRecorded
	emptyGivesCopy
	twoOutAtOnce
	outWithinIncarnation
	talkToOutcast
	excludeWithoutCopy
	excludeForGood
	copyWithoutThird
	copyWhileFencing
	neverAlone
	trustStartingPeer
	excludeAtOneCopy
	withdrawBeforeBothExclude
	copyWithoutVoid
	keepVoidVotes
	answerVoided
	voidForEver
	returnThroughOne
	probeWithoutTicket

	backupMidStart
	countDestroyedDisks
	keepDeadMessages
)

// config is one case to explore.
type config struct {
	name   string
	rivals []facts // of each fact
	reads  bool
	budget
	variant variant

	twoAtOnce bool // a second disk may fail before the first is rebuilt
	staysDead bool // a replica that both peers have excluded never comes back
	// promptCopies has the copies of rule 19 arrive at once, which leaves room for a second fault.
	promptCopies bool
	safetyOnly   bool // do not require progress
	fails        bool // a counterexample is expected
}

func (c *config) rivalsOf(m facts) (all facts) {
	for f, rivals := range c.rivals {
		if m>>f&1 != 0 {
			all |= rivals
		}
	}
	return all
}
