package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/part"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

// mergeCost is the rough processor time for merging and writing one replica's cell.
const mergeCost = 80 * time.Nanosecond

// errUnlisted says that a replica guessed wrongly, as when one site has nearly all the holes.
var errUnlisted = errors.New("a replica left out holes that the answer must list")

// merger makes one answer of the replicas' parts.
type merger struct {
	*Engine
	*scan.Question
	snapshot *inventory.Snapshot
	asker    string
	claim    *sched.Claim
	parts    part.Part
	// unavailable has a member of each group that needs a shard which nobody answered for, by key.
	unavailable map[string]*inventory.Machine
}

func (m *merger) merge(ctx context.Context, head *client.Answer) (*Result, error) {
	totals, groups, reports := m.parts.Totals, m.parts.Groups, m.parts.Reports
	if len(m.unavailable) > 0 {
		groups = slices.DeleteFunc(groups, func(g part.Group) bool { return m.leftOut(g.Machine) })
		reports = slices.DeleteFunc(reports, func(r part.Report) bool { return m.leftOut(r.Machine) })
	}
	head.HolesListed = m.Lists(totals.Gaps + totals.Tails)
	if head.HolesListed && slices.ContainsFunc(reports, func(r part.Report) bool { return !r.Listed() }) {
		return nil, errUnlisted
	}
	series, err := m.series(ctx, groups)
	if err != nil {
		return nil, err
	}
	if len(m.unavailable) == 0 {
		head.Counts, head.Complete = render.Counts(totals.Stored, totals.Counts), totals.Missing() == 0
	}
	for _, member := range slices.SortedFunc(maps.Values(m.unavailable), m.Compare) {
		head.Unavailable = append(head.Unavailable, client.Group{Labels: render.Labels(m.By, member)})
	}
	answer := render.NewAnswer(m.Format, head, series, byName(&m.order, m.snapshot, reports, func(r *part.Report) uint32 { return r.Machine }))
	if !m.claim.Grow(answer.Memory()) {
		return nil, overloaded()
	}
	return &Result{answer, m.claim}, nil
}

func (m *merger) leftOut(machine uint32) bool {
	return m.unavailable[string(m.AppendKey(nil, m.snapshot.MachineByID(machine)))] != nil
}

// series returns the finished series in order.
func (m *merger) series(ctx context.Context, groups []part.Group) ([][]byte, error) {
	series := make([][]byte, 0, len(groups))
	if len(m.By) > 0 && m.By[0] == inventory.MachineLabel {
		for _, g := range byName(&m.order, m.snapshot, groups, func(g *part.Group) uint32 { return g.Machine }) {
			series = append(series, g.Data)
		}
		return series, nil
	}
	shares := make([]share, len(groups))
	for i := range groups {
		shares[i] = share{&groups[i], m.snapshot.MachineByID(groups[i].Machine)}
	}
	slices.SortFunc(shares, func(a, b share) int { return m.Compare(a.member, b.member) })
	var split []splitGroup
	job := sched.Job{Client: m.asker}
	for len(shares) > 0 {
		n := 1
		if !shares[0].Whole {
			for n < len(shares) && m.Compare(shares[0].member, shares[n].member) == 0 {
				n++
			}
			split = append(split, splitGroup{len(series), shares[:n]})
			job.Cost += time.Duration(n*m.Buckets) * mergeCost
		}
		series, shares = append(series, shares[0].Data), shares[n:]
	}
	job.Tasks = min(len(split), int(job.Cost/(time.Millisecond/2))+1)
	job.Run = func(task int) error {
		return m.finish(series, split[task*len(split)/job.Tasks:(task+1)*len(split)/job.Tasks])
	}
	switch err := m.scheduler.Run(ctx, job); {
	case errors.Is(err, sched.ErrBusy):
		return nil, overloaded()
	case errors.Is(err, sched.ErrClosed):
		return nil, client.Unavailablef("%v: ask another node", err)
	default:
		return series, err
	}
}

// share is one replica's sources of a group.
type share struct {
	*part.Group
	member *inventory.Machine
}

// splitGroup is a group whose cells came from several replicas.
type splitGroup struct {
	index  int // of its series
	shares []share
}

func (m *merger) finish(series [][]byte, groups []splitGroup) error {
	size := int64(m.Buckets) * scan.CellSize
	if !m.claim.Grow(size) {
		return overloaded()
	}
	defer m.claim.Shrink(size)
	cells := make([]model.Cell, m.Buckets)
	var w render.SeriesWriter
	for _, g := range groups {
		clear(cells)
		for _, s := range g.shares {
			if err := part.MergeCells(cells, m.Across, s.Data); err != nil {
				return internalError(err)
			}
		}
		text := make([]byte, 0, 128+m.Buckets*cellBytes*3/2)
		series[g.index] = w.Append(text, m.Format, m.By, g.shares[0].member, m.Across, cells)
	}
	return nil
}
