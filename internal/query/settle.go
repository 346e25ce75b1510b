package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// A node looks every settleEvery whether the stored totals of any shard may be behind. Each time that a shard's are, it waits
// twice as long for the next, up to settleLatest. So late data that never stops costs few writes.
const settleEvery, settleLatest = 5 * time.Second, time.Hour

// settler keeps the stored totals of one shard up to date.
type settler struct {
	// These say what the totals were last made of. They only save work: each record has its own proof.
	files       *view.Derived
	arrangement uint64
	to          int64
	slices      []*catalog.Slice
	third       bool

	pause time.Duration
	next  time.Time
}

// keepSettled runs until ctx ends.
func (e *Service) keepSettled(ctx context.Context, stores Stores) {
	settlers := map[int]*settler{}
	for {
		former, behind := settlers, 0
		settlers = map[int]*settler{}
		byShard := e.Inventory.Current().Counted().ShardSlices()
		for _, shard := range slices.Concat(e.shardsAt(0), e.shardsAt(1), e.shardsAt(2)) {
			s := cmp.Or(former[shard], new(settler))
			settlers[shard] = s
			current, due := shard < len(byShard) && e.isSettled(s, shard, byShard[shard]), !time.Now().Before(s.next)
			if current && due {
				s.pause = 0
			} else if !current && due {
				current = e.settleSlowly(ctx, stores, shard, s)
			}
			if !current {
				behind++
			}
		}
		e.totals.NoteUnsettled(behind)
		e.totals.Tidy()
		if sleep.For(ctx, settleEvery) != nil {
			return
		}
	}
}

// settleSlowly is settle, and loads what it has stored for a home. It rests if that was no need, and questions want the cores.
func (e *Service) settleSlowly(ctx context.Context, stores Stores, shard int, s *settler) bool {
	const rest = 15 // times as long as it has worked
	began := time.Now()
	settled, wrote := e.settle(ctx, shard, s)
	switch {
	case e.totals.Audit:
	case wrote && slices.Contains(e.shardsAt(0), shard):
		e.preload(ctx, stores, []int{shard}, true)
	case settled && !wrote && e.IsAsked():
		_ = sleep.For(ctx, min(rest*time.Since(began), settleEvery)) // the next shard sees the end
	}
	return settled
}

// SettleTotals brings the stored totals of all the node's shards up to date at once. It is for tests.
func (e *Service) SettleTotals(ctx context.Context) {
	for _, shard := range e.shardsAt(0, 1, 2) {
		e.settle(ctx, shard, new(settler))
	}
}

// storedTo returns the end of the days whose totals are stored. Tests store all that they can.
func (e *Service) storedTo() int64 {
	today := model.Floor(e.Now().UnixMilli(), model.Day)
	if e.totals.Audit {
		return today + model.Day
	}
	return today
}

func (e *Service) isSettled(s *settler, shard int, own []*catalog.Slice) bool {
	to := e.storedTo()
	return s.files != nil && s.to == to && s.third == e.isThird(shard) && slices.Equal(s.slices, own) && s.files.Arrangement(to) == s.arrangement
}

// isThird tells whether the node is the last choice among a shard's replicas.
func (e *Service) isThird(shard int) bool {
	holders := e.Inventory.Current().Shards[shard].Ordered()
	return holders[len(holders)-1] == e.Transport.Name()
}

// settle tells whether it has brought the stored totals of a shard up to date, and whether that took a write.
func (e *Service) settle(ctx context.Context, shard int, s *settler) (settled, wrote bool) {
	v := e.views(ctx, []int{shard}, patience)[0]
	if v.Err != nil {
		return false, false
	}
	files, sealedTo, err := view.DerivedOf(v.Shard)
	if err != nil {
		return false, false
	}
	declared, days := e.Inventory.Current().Counted(), model.Span{To: e.storedTo()}
	days.From = max(model.Floor(days.To-unsealedDays*model.Day, view.DerivedDays*model.Day), 0)
	if !e.totals.Audit {
		days.From = max(days.From, sealedTo)
		s.pause = min(max(2*s.pause, settleEvery), settleLatest)
		s.next = time.Now().Add(s.pause)
	}
	own, arrangement := declared.ShardSlices()[shard], files.Arrangement(days.To)
	settling := totals.Settling{Shard: v.Shard, Files: files, Inventory: declared, Rosters: e.rostersOf(own, declared)}
	third := e.isThird(shard)
	if third { // which is hardly ever asked about older days
		settling.DividedAfter = days.To - model.Day
	}
	settling.Run = func(step func(*totals.Worker) error) error {
		job := sched.Single(totalsClient, wishCost, func() error { return fillers.With(step) })
		job.Rank, job.Background = 2*sched.LightCost, true
		return e.scheduler.Run(ctx, job)
	}
	wrote, err = settling.Settle(days)
	if err == nil && days.To != s.to {
		err = files.Remove(func(own model.Span) bool { return own.To <= days.From })
	}
	if err != nil {
		e.Logger.Debug("running totals were not stored", "shard", shard, "error", err)
		return false, false
	}
	s.files, s.arrangement, s.to, s.slices, s.third = files, arrangement, days.To, own, third
	return true, wrote
}
