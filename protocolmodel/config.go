package main

// budget counts the faults and rare steps of one run.
type budget struct {
	wipes, rollbacks uint8
	restarts         uint8 // full starts on a current disk
	withdrawals      uint8
	fenceOuts        uint8 // it takes two for both survivors
}

// variant breaks one rule of docs/internals/replication.md, or goes beyond what the rules promise. Zero is neither.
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
	oldByTicket
	noRounds
	ownPlusOne
	copyFromOne
	voteWhileStarting
	dropPendingAtStart
	joinerGivesNoCopy
	copyBeforeRecorded
	emptyGivesCopy
	unprovedGivesCopy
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
	keepEarlierVotes
	renewWhenFenced
	moveIsAWipe
	takeVoidVotes
	anyGuarantor
	noLeap
	awaitExcludedFormer
	newHolderStartsAlone
	twoSponsors
	sponsorVoids
	lateResignation
	resignUnderSameTicket
	vouchForAResignedDisk
	excludeALaterLife

	sponsorAfterResigning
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

	pardons, resignations uint8 // how many there may be
	fencesOutAfresh       bool  // a survivor may leave a pardoned exclusion for a new one
	survivorDies          bool  // for good, while both exclude the third

	moves bool // the first seat gets a new holder
	// backupsMidStart lets a disk be copied at any moment, and not only while its replica serves.
	backupsMidStart bool
	twoAtOnce       bool // a second disk may fail before the first is rebuilt
	staysDead       bool // a replica that both peers have excluded never comes back
	// promptCopies has the copies of rule 19 arrive at once, which leaves room for a second fault.
	promptCopies bool
	// oneFrail lets only the replica whose disk was copied restart or resign, which leaves room for more of that.
	oneFrail   bool
	mostSteps  int  // if not 0, longer runs are left out
	safetyOnly bool // do not require progress
	fails      bool // a counterexample is expected
}

// voids tells whether votes can become void. If not, the tickets that say so would only multiply states.
func (c *config) voids() bool {
	return (c.fenceOuts > 0 || c.rollbacks > 0 || c.moves) && c.variant != voidForEver
}

// voidsEarlierVotes tells whether a replica's renewal voids the votes on the earlier copies of its disk.
func (c *config) voidsEarlierVotes() bool {
	return c.voids() && c.variant != keepEarlierVotes && c.variant != keepOldDisk
}

// notesThird tells whether answers name the third seat's ticket. Otherwise that matters only to a
// withdrawal, and the other rules are checked without it.
func (c *config) notesThird() bool { return c.fenceOuts > 0 || c.moves }

func (c *config) rivalsOf(m facts) (all facts) {
	for f, rivals := range c.rivals {
		if m>>f&1 != 0 {
			all |= rivals
		}
	}
	return all
}
