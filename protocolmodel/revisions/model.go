// Package revisions checks rule 29 of docs/internals/replication.md: a write is acknowledged only for the source
// that the current inventory names. It visits every state of one shard, one change to the inventory that
// gives a name a new source, one write through a node that may have missed it, and one lost disk.
//
// End facts play no part, since they can be lifted or expire. The votes are those of the main model,
// reduced to who tells the origin that it has the fact.
package revisions

import "fmt"

// variant breaks the rule in one way.
type variant int

const (
	asDocumented variant = iota
	noRevisions
	originAlone
	peerAlone
	verdictAlone
	startingPeer
	earlierMessage
)

const (
	replicas = 3
	origin   = 0 // the replicas are alike, so any may be it
)

type stage uint8

const (
	unsent stage = iota
	offered
	judgedAlone // the origin had the fact already, or a rival
	judged
	acknowledged
)

type state struct {
	// knows tells whose disk has the change, and starting who has lost its disk and does not yet serve.
	knows, starting [replicas]bool
	wiped           bool
	spread          bool // the change is acknowledged
	nodeKnows       bool // the node that takes the write

	stage stage
	late  bool // the write began after the change was acknowledged
	stale bool // it was resolved without the change
	// settled tells who has the fact. has is each peer's HAVE on its way, and status an earlier message.
	settled     [replicas]bool
	has, status [replicas]message
	reported    bool // the origin's reply names the change's revision
}

type message struct{ sent, knows, serving bool }

func (s *state) messageOf(r int) message { return message{true, s.knows[r], !s.starting[r]} }

// steps calls next for every state that can follow.
func (v variant) steps(s state, next func(string, state)) {
	step := func(allowed bool, name string, r int, change func(*state)) {
		if after := s; allowed {
			change(&after)
			next(fmt.Sprintf(name, 'A'+r), after)
		}
	}
	holders := 0
	for r := range replicas {
		if s.knows[r] {
			holders++
		}
		step(true, "%c saves the change", r, func(s *state) { s.knows[r] = true })
		step(!s.wiped && (r != origin || s.stage == unsent), "%c loses its disk", r, func(s *state) {
			s.wiped, s.starting[r], s.knows[r], s.settled[r] = true, true, false, false
		})
		step(s.starting[r], "%c serves, with the inventory of its peers", r, func(s *state) {
			s.starting[r], s.knows[r] = false, s.knows != [replicas]bool{}
		})
	}
	step(holders >= 2, "the change is acknowledged, and the write will go to %c", origin, func(s *state) { s.spread = true })
	step(holders > 0, "the node in front of %c learns of the change", origin, func(s *state) { s.nodeKnows = true })
	for _, first := range []stage{offered, judgedAlone} {
		step(s.stage == unsent && !s.starting[origin], "the write reaches %c", origin, func(s *state) {
			s.stage, s.late, s.stale = first, s.spread, !s.nodeKnows
		})
	}
	for r := origin + 1; r < replicas; r++ {
		step(s.stage == unsent, "%c sends its status", r, func(s *state) { s.status[r] = s.messageOf(r) })
		// A starting replica has no vote, but learns what the third has settled.
		step(s.stage == offered && (!s.starting[r] || s.settled[replicas-r]), "%c settles the fact", r, func(s *state) {
			s.settled[r], s.has[r] = true, s.messageOf(r)
		})
		step(s.stage == offered && s.has[r].sent, "the fact is confirmed by the HAVE of %c", r, func(s *state) {
			switch m := s.has[r]; {
			case v == earlierMessage && s.status[r].sent:
				v.judge(s, s.status[r])
			case m.serving || v == startingPeer:
				v.judge(s, m)
			default:
				s.stage = judgedAlone
			}
		})
		step(s.stage == judgedAlone && !s.starting[r], "a barrier passes with %c", r, func(s *state) { v.judge(s, s.messageOf(r)) })
	}
	step(s.stage == judgedAlone && v == verdictAlone, "%c replies by itself", origin, func(s *state) { v.judge(s, message{}) })
	step(s.stage == judged, "the node takes the reply of %c", origin, func(s *state) {
		s.stage = acknowledged
		if s.reported && s.stale {
			s.nodeKnows, s.stage, s.settled, s.has = true, unsent, [replicas]bool{}, [replicas]message{}
		}
	})
}

func (v variant) judge(s *state, peer message) {
	s.stage = judged
	s.reported = v != noRevisions && (s.knows[origin] && v != peerAlone || peer.knows && v != originAlone)
}

// explore returns the steps to a write that is lost, or nil, and how many states acknowledge one that began late.
func (v variant) explore() (loss []string, lateWrites int) {
	paths := map[state][]string{{}: nil}
	for queue := []state{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if s.stage == acknowledged && s.late {
			if lateWrites++; s.stale {
				return paths[s], lateWrites
			}
		}
		v.steps(s, func(name string, after state) {
			if _, seen := paths[after]; !seen {
				path := paths[s]
				paths[after], queue = append(path[:len(path):len(path)], name), append(queue, after)
			}
		})
	}
	return nil, lateWrites
}
