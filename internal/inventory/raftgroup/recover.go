package raftgroup

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/peer"
)

// A node that lost or rolled back its disk may have forgotten votes and entries on which the group
// relies. Whatever it promised, it promised to another voter, which still knows. So before it
// takes part, every starting node asks all other voters how far they are. The highest term and the
// best log among them are its floor. It then
//
//   - adopts that term, so it follows no leader that it had helped to depose;
//   - grants no vote in that term or an earlier one, so it never votes twice;
//   - neither stands nor votes for a log behind the floor, so no entry that it held is lost.
//
// That is how it would act had it stored the floor itself. Waiting for a silent voter ends when
// the leader removes that voter.

const (
	methodPosition = "raft.position"
	askEvery       = 50 * time.Millisecond
	askTimeout     = time.Second
)

func (g *Group) position() position {
	p := g.stores.position()
	c := g.configuration()
	p.Voters = append(namesWith(c, raft.Voter), namesWith(c, raft.Nonvoter)...)
	return p
}

func (g *Group) tellPosition(_ context.Context, asker string, _ []byte) ([]byte, error) {
	p := g.resignations.answer(asker, g.position, g.Leader() == g.name)
	p.Fit, p.Resigned = g.Waiting() == "" && g.DiskError() == nil, g.stores.mark()
	return json.Marshal(p)
}

// recover waits for the floor, and prepares the stores for it.
func (g *Group) recover(ctx context.Context) (position, error) {
	own := g.position()
	own.Returned, _ = g.stores.log.GetUint64(returnedKey)
	heard := map[string]position{g.name: own}
	for round := 0; ; round++ {
		floor, silent := g.floor(heard)
		if len(silent) == 0 || (g.cfg.TrustDisk || g.proved()) && round > 0 && own.Term > 0 {
			if mark := g.stores.mark(); mark != nil && mark.isReturned(heard) {
				_ = g.stores.log.Set(resignedKey, nil) // or else it lapses later
			}
			return floor, g.prepare(own, floor)
		}
		g.waiting.Store(new(fmt.Sprintf("it must hear from %s before it may vote on changes to the inventory", strings.Join(silent, " and "))))
		if g.ask(ctx, silent, heard) {
			continue
		}
		// The others may have removed the silent ones since they answered.
		select {
		case <-ctx.Done():
			return floor, ctx.Err()
		case <-time.After(askEvery):
			g.ask(ctx, slices.DeleteFunc(floor.Voters, func(name string) bool { return slices.Contains(silent, name) }), heard)
		}
	}
}

// floor returns the best of what was heard, and the voters that have yet to be heard. The latest
// configuration may be uncommitted, so the inventory's list of voters counts too.
func (g *Group) floor(heard map[string]position) (floor position, silent []string) {
	var thirds, spokenFor []string
	for _, p := range heard {
		if p.Resigned != nil && !p.Resigned.isReturned(heard) {
			thirds = append(thirds, p.Resigned.Third)
		}
		spokenFor = append(spokenFor, p.SpeaksFor)
		floor.Term = max(floor.Term, p.Term)
		if floor.Last.before(p.Last) {
			floor.Last, floor.Voters = p.Last, p.Voters
		}
	}
	floor.Voters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(floor.Voters, thirds, g.cfg.Ledger.Current().Voters))))
	for _, name := range floor.Voters {
		if _, ok := heard[name]; !ok && !slices.Contains(spokenFor, name) {
			silent = append(silent, name)
		}
	}
	return floor, silent
}

// ask records the positions of those nodes that answer, and reports whether any did.
func (g *Group) ask(ctx context.Context, nodes []string, heard map[string]position) (answered bool) {
	return g.askBy(ctx, methodPosition, nodes, heard)
}

func (g *Group) askBy(ctx context.Context, method string, nodes []string, heard map[string]position) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, name := range nodes {
		calls.Go(func() {
			var p position
			reply, err := g.cfg.Transport.Call(ctx, name, peer.Live, method, nil)
			if err == nil && json.Unmarshal(reply, &p) == nil {
				mu.Lock()
				defer mu.Unlock()
				heard[name], answered = p, true
			}
		})
	}
	calls.Wait()
	return answered
}

// prepare writes the first configuration if the group has never had a leader, and raises the term.
func (g *Group) prepare(own, floor position) error {
	voters := g.cfg.Ledger.Current().Voters
	if own.Term <= 1 && own.Last.Index == 0 && floor.Last.Index <= 1 && slices.Contains(voters, g.name) {
		// Bootstrapping writes the term and then the entry. A crash in between left only the term.
		if own.Term == 1 {
			if err := g.stores.log.setNumber(termKey, 0); err != nil {
				return err
			}
		}
		_, unused := raft.NewInmemTransport("")
		if err := raft.BootstrapCluster(g.raftConfig(leastTimeout), g.stores.log, impatient{g.stores.log},
			g.stores.snapshots, unused, configurationOf(voters)); err != nil {
			return err
		}
		own.Term = 1
	}
	if floor.Term <= own.Term {
		return nil
	}
	return g.stores.log.setNumber(termKey, floor.Term)
}
