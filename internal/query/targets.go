package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/targets"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file plans and serves a question that matches targets. Package targets does the work.

const methodTargets = "query.targets"

// takingTargets returns a context whose plans have the targets that match. Others have only streams.
func takingTargets(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.takesTargets = true })
}

// matchCost is the rough processor time for testing a machine's targets with costly matchers.
const matchCost = 2 * time.Microsecond

// addTargets adds those that match to a plan.
func (e *Service) addTargets(ctx context.Context, asker string, p *plan, s wire.Selection, matchers catalog.Matchers) (err error) {
	if !p.snapshot.MayHaveTargets() || !optionsOf(ctx).takesTargets || wire.IsTarget(s.Metric) {
		return nil
	}
	p.targets, err = e.Targets(ctx, asker, p.snapshot, namesOf(ctx, s.Metric), matchers)
	p.targets = p.snapshot.WithoutIdlePools(p.targets, matchers, s.From)
	if o := optionsOf(ctx); o.omitsPools || o.asStored && o.tolerance == copyDoubt { // a program that copies readings would take their holes for a member's
		p.targets = p.snapshot.WithoutPools(p.targets)
	}
	p.sources, p.matchers = p.sources+p.targetCount(), matchers
	return err
}

func (p *plan) targetCount() (n int) {
	for _, selected := range p.targets {
		n += len(selected.Sources)
	}
	return n
}

// checkIsMetric refuses to reduce the readings of a target, which are digests.
func (p *plan) checkIsMetric(name string) error {
	isTarget := func(s catalog.Source) bool { return s.Target != nil }
	if wire.IsTarget(name) && slices.ContainsFunc(p.selected, func(s catalog.Selected) bool { return slices.ContainsFunc(s.Sources, isTarget) }) {
		return wire.Invalidf("%.100q is a target, and has no values of its own: name one of its metrics, "+
			"count its scrapes with over=count, or ask /v1/availability or /v1/readings about the target", name)
	}
	return nil
}

// targetsRequest asks for the streams of a scan and for the targets of some slices, as one answer.
type targetsRequest struct {
	scanRequest
	TargetSlices []uint32
	// These are those of [targets.Question].
	Common  string
	Scrapes bool
}

func (r *targetsRequest) code(c *coder) {
	codeList(c, &r.TargetSlices, codeNumber)
	c.text(&r.Common)
	c.flags(&r.Scrapes)
	r.scanRequest.code(c)
}

// askTargets has a call for the plan's streams scan its targets too. It returns the question on those, and their cost.
func (c *call) askTargets(r *Request, q *scan.Question) (about *targets.Question, cost time.Duration) {
	about = q.OnTargets(r.Metric, c.plan.matchers, MaxCells)
	about.Scrapes = r.Scrapes
	about.SetCommon(c.plan.targets)
	for _, selected := range c.plan.targets {
		own := time.Duration(len(selected.Sources)) * q.TargetCost()
		c.costs[selected.Slice.Shard] += own
		cost += own
	}
	c.method = methodTargets
	return about, cost
}

// withTargets returns the request for some shards, given that for their streams.
func (p *plan) withTargets(streams *scanRequest, about *targets.Question, shards []int) message {
	if about == nil {
		return streams
	}
	body := &targetsRequest{scanRequest: *streams, Common: string(about.Common), Scrapes: about.Scrapes}
	for _, selected := range p.targets {
		if slices.Contains(shards, selected.Slice.Shard) {
			body.TargetSlices = append(body.TargetSlices, selected.Slice.ID)
		}
	}
	return body
}

func (e *Service) serveTargets(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body targetsRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	return e.scanWith(ctx, from, &r, &body.scanRequest, func(ctx context.Context, q *scan.Question, in *scan.Input) ([]byte, error) {
		matchers, err := e.ParseMatchers(ctx, r.Asker, body.Match, in.Memory)
		if err != nil {
			return nil, err
		}
		cost := time.Duration(len(body.TargetSlices)) * matchCost
		err = e.Run(ctx, sched.Single(r.Asker, cost, func() (err error) {
			for _, id := range body.TargetSlices {
				if s := in.Inventory.SelectTargetsIn(id, body.Metric, matchers); in.Shards[s.Slice.Shard] != nil {
					in.Targets, err = append(in.Targets, s), cmp.Or(err, in.Memory.TryGrow(4*sourceBytes*int64(len(s.Sources))))
				}
			}
			if body.Scrapes {
				in.Targets = in.Inventory.WithoutPools(in.Targets)
			}
			return err
		}))
		if err != nil {
			return nil, err
		}
		about := q.OnTargets(body.Metric, matchers, MaxCells)
		about.Common, about.Scrapes = targets.Key(body.Common), body.Scrapes
		return e.scanner.ScanTargets(ctx, q, in, about)
	})
}
