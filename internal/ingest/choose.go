package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

// fitness sorts origins, the best first.
type fitness int

const (
	here fitness = iota
	sound
	starting
	shunned
	silent
)

// candidate is what a dispatcher knows of an origin.
type candidate struct {
	fitness  fitness
	distance time.Duration
	order    uint32
}

func (c candidate) before(o candidate) bool {
	switch {
	case c.fitness != o.fitness:
		return c.fitness < o.fitness
	case !gauge.Near(c.distance, o.distance) || !gauge.Near(o.distance, c.distance):
		return c.distance < o.distance
	}
	return c.order < o.order
}

// choose returns the best replica of a shard that is not among tried, or "": this node if it serves
// the shard, else the nearest that is sound, else one that is starting or slow, else any.
func (d *dispatcher) choose(shard *placement.Shard, tried []string) (node string) {
	var best candidate
	for _, seat := range shard.Seats {
		if slices.Contains(tried, seat.Node) {
			continue
		}
		c := candidate{d.fitness(seat.Node, shard.ID), d.gauge.Distance(seat.Node), shuffle(seat.Node, d.spread)}
		if c.fitness == here {
			return seat.Node
		}
		if node == "" || c.before(best) {
			node, best = seat.Node, c
		}
	}
	return node
}

func (d *dispatcher) fitness(node string, shard int) fitness {
	self := node == d.transport.Name()
	switch {
	case self && !d.origin.serving(shard), !d.transport.Healthy(node):
		return silent
	case d.gauge.Shunned(node, d.lane.kind):
		return shunned
	case self:
		return here
	case d.transport.Starting(node):
		return starting
	}
	return sound
}

// shuffle gives names an order that depends on seed.
func shuffle(name string, seed uint32) uint32 {
	for i := range len(name) {
		seed = (seed ^ uint32(name[i])) * 0x9E3779B1
		seed ^= seed >> 15
	}
	return seed
}

// startTrials gives a task's facts to any shunned replica that is due for a trial, beside its origin.
func (d *dispatcher) startTrials(shard *placement.Shard, t *task, origin string) (trials []*gauge.Trial) {
	for _, seat := range shard.Seats {
		if d.op != opSave || seat.Node == origin || d.fitness(seat.Node, shard.ID) != shunned {
			continue
		}
		if trial := d.gauge.Trial(seat.Node, d.lane.kind); trial != nil {
			writes := []replica.ShardFacts{{Shard: t.shard, Facts: t.facts}}
			trial.Start(func(ctx context.Context) bool {
				return d.origin.ask(ctx, seat.Node, opSave, d.lane.peer, writes)[0].err == nil
			})
			trials = append(trials, trial)
		}
	}
	return trials
}

// measure tells the gauge of an attempt that has saved its first shard write.
func (d *dispatcher) measure(a *attempt) {
	took := time.Since(a.began)
	d.lane.observe(took)
	if d.op != opSave {
		return
	}
	if usual, known := d.lane.origins.Add(a.node, took-d.gauge.Distance(a.node)); known {
		d.gauge.Report(a.node, d.lane.kind, gauge.Reply{Took: took, Usual: usual})
	}
	if t := a.tasks[0]; t.open() && t.first != a.node && slices.Contains(t.pending, t.first) {
		d.gauge.Report(t.first, d.lane.kind, gauge.Reply{Took: time.Since(t.job.sent), Outrun: true})
	}
}
