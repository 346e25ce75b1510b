package query

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// glanceEvery is how often a watch is checked against this node's inventory, and what it knows of the other's health.
	glanceEvery = time.Second
	// firstLookLimit is how long a question's first try waits to learn its holes. Without them it is simply tried again.
	firstLookLimit = 200 * time.Millisecond
)

// subject is the sources of one selection of a question that waits. It has replicas watch them.
type subject struct {
	waiter *Waiter
	name   subjectName
	// head names the inventory of the plan, which the ids of its slices belong to.
	head   request
	slices []*catalog.Slice
	// streams and targets are by shard.
	streams map[int][]sliceMetric
	targets map[int][]uint32
}

type subjectName struct {
	wire.Selection
	metrics string
	reach   view.Reach
}

// watched is one shard of a subject.
type watched struct {
	subjectName
	shard int
}

func newSubject(w *Waiter, name subjectName, p *plan) *subject {
	s := &subject{waiter: w, name: name, streams: map[int][]sliceMetric{}, targets: map[int][]uint32{}}
	s.head = request{Revision: p.snapshot.Revision, Counted: p.snapshot.IsCounted(), Final: true, Background: true, Asker: w.Asker}
	for _, selected := range p.selected {
		slice := selected.Slice
		s.slices = append(s.slices, slice)
		s.streams[slice.Shard] = append(s.streams[slice.Shard], sliceMetric{slice.ID, selected.Sources[0].Metric})
	}
	for _, selected := range p.targets {
		slice := selected.Slice
		s.slices = append(s.slices, slice)
		s.targets[slice.Shard] = append(s.targets[slice.Shard], slice.ID)
	}
	return s
}

func (s *subject) shards() []int {
	shards := slices.AppendSeq(slices.Collect(maps.Keys(s.streams)), maps.Keys(s.targets))
	slices.Sort(shards)
	return slices.Compact(shards)
}

// outdated tells whether any of its machines, or one beside them, has been declared anew.
func (s *subject) outdated() bool {
	current := s.waiter.service.Inventory.Current().Counted().Slices()
	return slices.ContainsFunc(s.slices, func(own *catalog.Slice) bool { return int(own.ID) >= len(current) || current[own.ID] != own })
}

// eachReplica calls visit, concurrently, with as few healthy nodes as hold some shards. It passes "" for those that have none left.
func (s *subject) eachReplica(shards []int, failed []string, visit func(node string, shards []int)) {
	e := s.waiter.service
	cluster, chosen := e.Inventory.Current().Cluster, map[string][]int{}
	merit := func(node string) int {
		switch {
		case node == "":
			return -1
		case slices.Contains(failed, node) || !e.router.up(node):
			return -2
		case node == e.Transport.Name():
			return len(shards)
		}
		return len(chosen[node])
	}
	for _, shard := range shards {
		candidates := append([]string{""}, cluster.Shards[shard].Holders()...)
		node := slices.MaxFunc(candidates, func(a, b string) int { return cmp.Compare(merit(a), merit(b)) })
		chosen[node] = append(chosen[node], shard)
	}
	var visiting sync.WaitGroup
	for node, own := range chosen {
		visiting.Go(func() { visit(node, own) })
	}
	visiting.Wait()
}

// learnHoles finds the digests of the holes, so that a later watch can tell whether they have changed since.
func (s *subject) learnHoles(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstLookLimit)
	defer cancel()
	s.eachReplica(s.shards(), nil, func(node string, shards []int) {
		if node != "" {
			_, _, _ = s.watch(ctx, node, shards, true) // holes that stay unknown count as changed
		}
	})
}

// follow returns when no hole of some shards may fill any more, or ctx has ended. It calls changed if another try may be worth while.
func (s *subject) follow(ctx context.Context, shards []int, failed []string, changed func()) {
	s.eachReplica(shards, failed, func(node string, shards []int) {
		var err error
		if node == "" {
			_ = sleep.For(ctx, blindPause)
		} else if err = s.followAt(ctx, node, shards, changed); err == nil {
			return
		}
		switch {
		case ctx.Err() != nil:
		case node == "" || errors.Is(err, errOutdated): // only a try can tell more
			changed()
			<-ctx.Done()
		default:
			s.follow(ctx, shards, append(slices.Clip(failed), node), changed)
		}
	})
}

var errOutdated = errors.New("the inventory has changed")

// followAt is follow at one node, and fails if that does.
func (s *subject) followAt(ctx context.Context, node string, shards []int, changed func()) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep.For(ctx, glanceEvery) == nil {
			if s.outdated() {
				cancel(errOutdated)
			} else if !s.waiter.service.router.up(node) {
				cancel(peer.ErrUnreachable)
			}
		}
	}()
	for anyChange := s.waiter.AnyChange; ; anyChange = false { // after one change, only the last is news
		closed, differs, err := s.watch(ctx, node, shards, anyChange)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if differs {
			changed()
		}
		if closed {
			return nil
		}
	}
}

// watch makes one call. It returns when the holes are closed or, with anyChange, differ from the known ones.
func (s *subject) watch(ctx context.Context, node string, shards []int, anyChange bool) (closed, differs bool, _ error) {
	w, e := s.waiter, s.waiter.service
	body := watchRequest{pointsRequest: pointsRequest{Names: s.name.metrics, Match: s.name.Match}, Reach: s.name.reach}
	body.Question.From, body.Question.To = s.name.From, s.name.To
	w.mu.Lock()
	for _, shard := range shards {
		body.Streams, body.TargetSlices = append(body.Streams, s.streams[shard]...), append(body.TargetSlices, s.targets[shard]...)
		if anyChange {
			body.Known = append(body.Known, w.known[watched{s.name, shard}])
		}
	}
	w.mu.Unlock()
	head := s.head
	head.Shards = shards
	payload, err := e.Transport.LongCall(ctx, node, peer.Query, methodWatch, encode(&head, &body))
	var reply watchReply
	if err == nil {
		_, err = decode(payload, &reply)
	}
	if err != nil || !anyChange {
		return reply.closed(), false, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, digest := range reply {
		w.known[watched{s.name, shards[i]}] = digest
	}
	return reply.closed(), !slices.Equal(body.Known, reply), nil
}
