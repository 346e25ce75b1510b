package witnesses

// The write model follows one fact from A to B and back, in a cluster of A, B, C and the witness D. Each replica's panel is
// the other three. A write has three syncs: A's vote, B's settlement and A's settlement. In every state, the model tries
// every power cut, with either replica put back to any earlier point, and any one node silent.

const a, b, c, d, e, f = 0, 1, 2, 3, 4, 5

// carriage is a way to get notes to the witnesses.
type carriage struct {
	// rides puts the sender's note on the offer and the HAVE. The receiver syncs it with its own settlement.
	rides bool
	// How many other witnesses a message waits for, and how many the acknowledgement waits for.
	beforeMessage, beforeAck int
	// ahead sends a note while its sync is under way: that of every sync, or of the last alone.
	ahead, lastAhead bool
	// withRecords adds the records of the sync to a note that goes ahead, so that a start can finish that sync.
	withRecords bool
}

// writeState counts the syncs of A and B.
type writeState struct {
	synced [2]uint8
	noted  [2][4]uint8
}

const voted, settledAtA, settledAtB = 1, 2, 1

// holders counts the witnesses that have a replica's sync, apart from one node.
func (s writeState) holders(replica int, sync uint8, but int) (n int) {
	for w, noted := range s.noted[replica] {
		if w != but && noted >= sync {
			n++
		}
	}
	return n
}

// hasSent tells whether a replica has sent its message: A the offer, and B the HAVE.
func (w carriage) hasSent(s writeState, replica int) bool {
	uncounted := replica
	if w.rides {
		uncounted = 1 - replica
	}
	return s.synced[replica] >= 1 && s.holders(replica, 1, uncounted) >= w.beforeMessage
}

func (w carriage) isAcknowledged(s writeState) bool {
	return s.synced[a] == settledAtA && min(s.holders(a, settledAtA, a), s.holders(b, settledAtB, b)) >= w.beforeAck
}

// isSyncing tells whether a replica has begun its next sync.
func (w carriage) isSyncing(s writeState, replica int) bool {
	if replica == b {
		return s.synced[b] == 0 && w.hasSent(s, a)
	}
	return s.synced[a] == 0 || s.synced[a] == voted && w.hasSent(s, b)
}

func (w carriage) goesAhead(replica int, sync uint8) bool {
	return w.ahead || w.lastAhead && replica == a && sync == settledAtA
}

func (w carriage) steps(s writeState, emit func(writeState, step)) {
	for replica, synced := range s.synced {
		told := synced
		if w.isSyncing(s, replica) {
			t, sender := s, 1-replica
			t.synced[replica]++
			if replica == a && synced == 0 {
				emit(t, step{text: "A syncs its vote"})
			} else {
				if w.rides {
					t.noted[sender][replica] = max(s.noted[sender][replica], 1)
				}
				emit(t, step{"%v syncs the fact as settled", only(replica)})
			}
			if w.goesAhead(replica, synced+1) {
				told++
			}
		}
		for witness, noted := range s.noted[replica] {
			if witness != replica && noted < told {
				t := s
				t.noted[replica][witness] = told
				emit(t, step{"%v syncs the note of " + only(replica).String(), only(witness)})
			}
		}
	}
}

// prove returns how far a folder reaches once the witnesses have proved it, and whether they do.
func (w carriage) prove(s writeState, replica int, reach uint8, silent int) (uint8, bool) {
	var latest uint8
	for witness, noted := range s.noted[replica] {
		if witness != silent {
			latest = max(latest, noted)
		}
	}
	if latest == reach+1 && w.withRecords && w.goesAhead(replica, latest) {
		return latest, true
	}
	return reach, latest <= reach
}

func (w carriage) violation(s writeState) string {
	for replica, synced := range s.synced {
		partner := 1 - replica
		partnerSettled := s.synced[partner] == [2]uint8{settledAtA, settledAtB}[partner]
		for old := range synced {
			reach, proved := w.prove(s, replica, old, partner)
			switch {
			case !proved:
			case reach == 0 && partnerSettled:
				return "A PROVED OLD FOLDER GIVES ITS VOTE TO A RIVAL OF A SETTLED FACT"
			case replica == a && reach == voted && w.isAcknowledged(s):
				return "A PROVED OLD FOLDER AND C ANSWER WITHOUT AN ACKNOWLEDGED FACT"
			}
		}
		for silent := range s.noted[replica] {
			_, proved := w.prove(s, replica, synced, silent)
			if !proved {
				return "AFTER A POWER CUT, A SOUND FOLDER PASSES FOR OLD"
			}
		}
	}
	return ""
}

// syncsInARow counts the syncs that a write waits for, if all that can run at once do.
func (w carriage) syncsInARow() (n int) {
	for s := (writeState{}); !w.isAcknowledged(s); n++ {
		w.steps(s, func(t writeState, _ step) {
			for replica := range s.synced {
				s.synced[replica] = max(s.synced[replica], t.synced[replica])
				for witness, noted := range t.noted[replica] {
					s.noted[replica][witness] = max(s.noted[replica][witness], noted)
				}
			}
		})
	}
	return n
}
