package main

type violation uint8

const (
	none violation = iota
	rivalsSettled
	lacksAcked
	lacksShown
	lost
	pairLacksAcked
	goodDiskDiscarded
	stuck
)

func (v violation) String() string {
	return [...]string{
		"holds", "RIVALS BOTH SETTLED", "ANSWER LACKS ACKED FACT", "ANSWER LACKS SHOWN FACT",
		"ACKED OR SHOWN FACT ON NO DISK",
		"TWO SERVING REPLICAS BOTH LACK AN ACKED FACT", "GOOD DISK DISCARDED", "STUCK",
	}[v]
}

// check notes a violation of the invariants that every state must keep.
func (c *config) check(s *state) {
	told := s.acked | s.shown
	settled, held, pairLacks := told, s.former.settled|s.former.pending, false
	// An unexamined disk cannot spread what it has settled. Nor can a replica that is fenced out, or
	// one that starts with void votes.
	counts := func(i int) bool {
		mode := s.replicas[i].mode
		return mode != started && !s.outcast(i) && (mode == serving || !s.voided(i))
	}
	for i := range s.replicas {
		j := peerOf(i, 0)
		r, p := &s.replicas[i], &s.replicas[j]
		if held |= r.settled | r.pending; !counts(i) {
			continue
		}
		settled |= r.settled | r.unsynced
		pairLacks = pairLacks || counts(j) && s.talks(i, 0) && s.bothLack(r, p)
	}
	for k, l := range s.former.links { // the former holder may serve beside a peer that has not learnt either
		p := &s.replicas[1+k]
		agree := !p.moved && p.links[1-k].known <= s.former.ticket && l.known <= p.ticket
		pairLacks = pairLacks || s.stage != notMoved && agree && s.bothLack(&s.former, p)
	}
	if c.variant == countDestroyedDisks {
		s.everSettled |= settled
		settled = s.everSettled
	}
	switch {
	case s.violation != none:
	case c.rivalsOf(settled)&settled != 0:
		s.violation = rivalsSettled
	case told&^held != 0 && (!c.twoAtOnce || !c.safetyOnly):
		s.violation = lost
	case pairLacks && !c.twoAtOnce && (!c.fails || c.fenceOuts > 0 || c.moves): // small cases go on to a wrong answer
		s.violation = pairLacksAcked
	}
}

func (s *state) bothLack(a, b *replica) bool {
	return a.mode == serving && b.mode == serving && s.acked&^(a.settled|b.settled) != 0
}

// isStuck judges a state in which no fair step changes anything. Fair steps only make progress, so
// every fair run without new writes or faults ends in such a state. Withdrawals beyond the budget
// are played out here, one replica at a time.
func (c *config) isStuck(s state) bool {
	for i := range s.replicas {
		if r := &s.replicas[i]; c.variant != neverWithdraw && c.variant != keepRivals && r.mode == serving && !r.dead &&
			r.pending != 0 &&
			r.doomed == 0 {
			c.beginWithdrawal(&s, i, r.pending)
			for c.takeFairStep(&s) {
			}
		}
	}
	var settled facts
	for _, r := range s.replicas {
		if !r.dead {
			settled |= r.settled
		}
	}
	for _, r := range s.replicas {
		if !r.dead &&
			(r.mode != serving || r.pending != 0 || r.query != noQuery || r.settled != settled || r.confirmed != settled) {
			return true
		}
	}
	return s.violation != none
}

func (c *config) takeFairStep(s *state) (found bool) {
	before, next := *s, state{}
	c.steps(&before, &next, func(a action) {
		if a.fair && !found {
			*s, found = next, true
		}
	})
	return found
}
