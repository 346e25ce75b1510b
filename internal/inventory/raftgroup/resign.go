package raftgroup

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// A group of two that has dropped a silent node cannot take it back while one of the two is away. Raft would let the
// leader add it at any time in its term. But if the leader's disk were then rolled back, it would ask only the other
// voter, and lose what it had committed with the third node.
//
// So a voter that stops may resign. It marks its disk, which sends a restarted leader to the third node too. In return
// the leader may add that node, also after its lease has run out. It holds the resignation in memory, and gives it back
// unused when the voter starts again or it stops itself. That ends the mark. protocolmodel/voters checks this.

const methodResign = "raft.resign"

var (
	resignedKey = []byte("Resigned")
	returnedKey = []byte("Returned")

	errNotOffered = errors.New("this node does not lead a group of two, or the group has changed")
)

// resignation is a voter's mark. It lapses when its log has an entry of a later term, or the third node as a voter.
type resignation struct {
	ID, Term  uint64
	By, Third string
}

// resignations is the leader's part.
type resignations struct {
	sync.Mutex
	// offers holds the id under which each node may resign. Asking for the position changes it, so a resignation
	// from an earlier life is refused.
	offers   map[string]uint64
	held     *resignation
	using    bool
	returned uint64
}

// mark returns the node's own resignation, if that has not lapsed.
func (s *stores) mark() *resignation {
	var r resignation
	value, _ := s.log.Get(resignedKey)
	if json.Unmarshal(value, &r) != nil || s.position().Last.Term > r.Term {
		return nil
	}
	return &r
}

// sweepMark deletes a mark that has lapsed, which a later configuration or an emptied log would revive.
func (g *Group) sweepMark() {
	value, _ := g.stores.log.Get(resignedKey)
	if mark := g.stores.mark(); len(value) > 0 && (mark == nil || slices.Contains(g.Voters(), mark.Third)) {
		_ = g.stores.log.Set(resignedKey, nil) // the next call tries again
	}
}

// Resign lets the leader of a group of two add a third node while this one is away. It hands the lead to the other
// voter, and does nothing in a group of another size.
func (g *Group) Resign(ctx context.Context, third string) error {
	for {
		voters, leader := g.Voters(), g.Leader()
		if len(voters) != 2 || !slices.Contains(voters, g.name) || slices.Contains(voters, third) {
			return nil
		}
		heard := map[string]position{}
		if reign, err := g.Lead(); err == nil {
			_ = reign.Abdicate() // the next round tries again
		} else if leader != "" && leader != g.name {
			g.ask(ctx, []string{leader}, heard)
		}
		if p := heard[leader]; p.Offer != 0 {
			mark, _ := json.Marshal(resignation{p.Offer, p.Term, g.name, third}) // numbers and strings cannot fail
			if err := g.stores.log.Set(resignedKey, mark); err != nil {
				return err
			}
			_, err := g.cfg.Transport.Call(ctx, leader, peer.Live, methodResign, mark)
			return err
		}
		if err := sleep.For(ctx, askEvery); err != nil {
			return err
		}
	}
}

// takeResignation first commits an entry, so that the next change of the configuration follows a committed one.
func (g *Group) takeResignation(_ context.Context, from string, body []byte) ([]byte, error) {
	var r resignation
	if err := json.Unmarshal(body, &r); err != nil {
		return nil, err
	}
	reign, err := g.Lead()
	voters, s := g.Voters(), &g.resignations
	s.Lock()
	defer s.Unlock()
	if r.ID == 0 || s.offers[from] != r.ID || s.held != nil {
		return nil, errNotOffered
	}
	if delete(s.offers, from); err != nil || reign.term != r.Term || len(voters) != 2 || !slices.Contains(voters, from) {
		s.returned = r.ID
		return nil, errNotOffered
	}
	s.held = &r
	return nil, nil
}

// answer returns the position that a node is told. If that node has resigned, it may be on a disk without the mark.
func (s *resignations) answer(asker string, read func() position, leads bool) position {
	s.Lock()
	defer s.Unlock()
	p := read()
	switch r := s.held; {
	case r == nil:
	case s.using:
		p.Voters = append(slices.Clone(p.Voters), r.Third)
	case r.By == asker:
		s.held, s.returned = nil, r.ID
	case r.Third == asker && r.Term == p.Term:
		p.SpeaksFor = r.By // which has nothing that this node lacks, and has not dealt with the asker since that was dropped
	}
	if delete(s.offers, asker); leads && len(p.Voters) == 2 {
		p.Offer = rand.Uint64() | 1
		s.offers[asker] = p.Offer
	}
	p.Returned = s.returned
	return p
}

// forget drops a resignation without giving it back, before a change of the configuration.
func (s *resignations) forget() {
	s.Lock()
	defer s.Unlock()
	clear(s.offers)
	if !s.using {
		s.held = nil
	}
}

// giveBack records at a stop that the resignation was never used.
func (g *Group) giveBack() error {
	s := &g.resignations
	s.Lock()
	if clear(s.offers); s.held != nil {
		s.held, s.returned = nil, s.held.ID
	}
	returned := s.returned
	s.Unlock()
	if saved, _ := g.stores.log.GetUint64(returnedKey); saved == returned {
		return nil
	}
	return g.stores.log.setNumber(returnedKey, returned)
}

// isReturned tells whether any of the nodes that were heard has given a resignation back.
func (r *resignation) isReturned(heard map[string]position) bool {
	for _, p := range heard {
		if p.Returned == r.ID {
			return true
		}
	}
	return false
}

// useResignation adds the third node once that can vote, and tells whether it has replaced the instance. The library has
// given up the lead by then, so the entry goes straight into the log, as if it had been the last act of that term.
func (g *Group) useResignation(ctx context.Context, instance *running) bool {
	s := &g.resignations
	s.Lock()
	r := s.held
	s.Unlock()
	if r == nil || instance.State() == raft.Leader || g.stores.position().Term != r.Term || !g.cfg.Transport.Healthy(r.Third) {
		return false
	}
	heard := map[string]position{}
	g.ask(ctx, []string{r.Third}, heard)
	s.Lock()
	using := heard[r.Third].Fit && s.held == r
	s.using = using
	s.Unlock()
	if !using {
		return false
	}
	_ = instance.halt() // nothing of it is needed
	if p := g.stores.position(); p.Term == r.Term && p.Last == (entryID{r.Term, instance.LastIndex()}) {
		g.cfg.Logger.Info("adding a voter, since the other one has resigned", "voter", r.Third, "resigned", r.By)
		if err := g.stores.log.StoreLog(&raft.Log{
			Index: p.Last.Index + 1, Term: r.Term, Type: raft.LogConfiguration,
			Data: raft.EncodeConfiguration(configurationOf([]string{g.name, r.By, r.Third})),
		}); err != nil {
			g.cfg.Logger.Error("cannot add a voter", "voter", r.Third, "error", err)
		}
	}
	g.persist(ctx, func() error { return g.launch(instance.transport.floor, true) })
	s.Lock()
	defer s.Unlock()
	s.held, s.using = nil, false
	return true
}
