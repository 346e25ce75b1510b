package query

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// watchedShard notes how far the snapshots of more than one source reach.
type watchedShard struct {
	*store.Shard
	mu    sync.Mutex
	reach int64
}

func (s *watchedShard) Read(sources []model.SourceID, span model.Span) (*store.Reader, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(sources) > 1 {
		s.reach = max(s.reach, span.To)
	}
	return s.Shard.Read(sources, span)
}

func TestRetiredSlicesAreWarmedOnlyForTheirLivesAndSeldom(t *testing.T) {
	c := newCluster(t, 3)
	c.churn("cloud", "old", 5, start+model.Hour, rand.New(rand.NewPCG(1, 2)))
	c.save(c.run("old0", 1, 6, 8))
	id := c.source("old0").Machine.Shard
	shard, warmer, now := &watchedShard{Shard: c.stores[id]}, c.nodes[0].scanner.NewWarmer(), start+30*model.Day
	pass := func(later int64) int64 {
		w := &scan.Warming{
			Inventory: c.latest(), Shards: map[int]view.Shard{id: shard}, Rank: func(int) int { return 0 },
			Older: model.Span{From: start, To: now - 8*model.Day}, Recent: model.Span{From: now - 8*model.Day, To: now},
			Now: now + later,
		}
		shard.reach = 0
		must(t, warmer.WarmTotals(t.Context(), w))
		return shard.reach
	}
	if reach := pass(0); reach == 0 || reach > start+2*model.Day {
		t.Errorf("the first pass reads up to %d, and the machines ended at %d", reach, start+model.Hour)
	}
	if reach := pass(2 * second); reach != 0 {
		t.Errorf("a pass with nothing new reads up to %d", reach)
	}
}

func TestOnlyKeptDaysWithReadingsStayInTheCache(t *testing.T) {
	c := newCluster(t, 3)
	c.churn("cloud", "old", 5, start+model.Hour, rand.New(rand.NewPCG(1, 2)))
	old := c.source("old0")
	id, kept := old.Machine.Shard, cache.New(64<<20, nil)
	warmer, now := scan.New(c.nodes[0].scheduler, kept).NewWarmer(), start+30*model.Day

	warm := func(stored view.Shard) {
		for range 2 {
			now += model.Hour
			w := &scan.Warming{
				Inventory: c.latest(), Shards: map[int]view.Shard{id: stored}, Rank: func(int) int { return 0 },
				Older:  model.Span{From: start, To: now - 8*model.Day},
				Recent: model.Span{From: now - 8*model.Day, To: now},
				Now:    now,
			}
			must(t, warmer.WarmTotals(t.Context(), w))
		}
	}
	cached := func() bool { return level.Cached(kept, old.Machine.Slice, old.Metric, old.Period, old.Hold, start) }
	empty, err := store.Open(memfs.New(), "empty", store.Options{})
	must(t, err)
	defer empty.Close()
	if warm(empty); cached() {
		t.Error("sources without readings have totals")
	}
	c.save(c.run("old0", 1, 6, 8))
	warm(c.stores[id])
	if warmer.Expire(start); !cached() {
		t.Error("the totals of a kept day are not there")
	}
	if warmer.Expire(start + model.Day); cached() {
		t.Error("the totals of an expired day are still there, beside those of the next")
	}
	if warmer.Expire(start + 100*model.Day); cached() {
		t.Error("the totals of an expired day are still there")
	}
}

// A slice takes in new machines as old ones expire, so in time most of its days lie between the lives of its machines.
func TestDaysInWhichNoMachineLivedTakeLittleOfTheCache(t *testing.T) {
	const days = 64
	c := newCluster(t, 3)
	c.churn("cloud", "old", 64, start+model.Hour, rand.New(rand.NewPCG(1, 2)))
	c.save(c.run("old0", 1, 6, 8))
	kept := cache.New(64<<20, nil)
	for _, n := range c.nodes {
		n.scanner = scan.New(n.scheduler, kept)
	}
	r := levelHours(24*days, "")
	r.Step = wire.Day
	c.nodes[0].answer(t, r, Binary)
	var bytes int
	kept.DropIf(cache.Totals, func(key cache.Key) bool {
		bytes += kept.Peek(key).Bytes()
		return false
	})
	if bytes == 0 || bytes > days<<10 {
		t.Errorf("the totals of %d days take %d bytes", days, bytes)
	}
	late := held("late", "cloud", c.source("old0").Period, 1, 0, 64)
	late.Start = new(start + 9*model.Day)
	c.declare(late)
	if a := c.nodes[0].answer(t, r, Binary); a.Series[0].Missing[8] != 0 || a.Series[0].Missing[9] == 0 {
		t.Errorf("with a machine from day 9 on, %v are missing", a.Series[0].Missing)
	}
}
