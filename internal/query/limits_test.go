package query

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// relabelled declares machines whose terms each last ten minutes, and saves a reading in every slot.
func (c *testCluster) relabelled(machines, terms int, hold func(machine int) int64) {
	for term := 1; term <= terms; term++ {
		var all []wire.Machine
		for i := range machines {
			m := held(fmt.Sprint("m", i), "ayr", minute, hold(i), 0, 4000)
			if term > 1 {
				m = wire.Machine{Name: m.Name, Term: term, Since: new(start + int64(term-1)*10*minute)}
			}
			all = append(all, m)
		}
		c.declare(all...)
		for i, m := range all {
			c.save(c.run(m.Name, int64(term)*10-9, int64(term)*10, float64(10*term+i%10)))
		}
	}
	c.flush()
}

func TestATaskWithMoreSourcesThanTheStoreFoldsAtOnce(t *testing.T) {
	for name, size := range map[string]struct {
		machines, terms int
		holds           int64
	}{"many machines": {64, 5, 1}, "many terms": {1, 300, 1}, "some are not summed": {63, 5, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.relabelled(size.machines, size.terms, func(i int) int64 { return max(1, int64(i%3)*size.holds/2) })
			for _, across := range []string{"sum", "count", "avg"} {
				for _, then := range []string{"max", "min", "p50"} {
					r := levelHours(1, then)
					r.To, r.Step = start+int64(size.terms)*10*minute, 0
					r.Across, r.By = across, []string{"machine"}
					c.expectTwin(r)
				}
			}
		})
	}
}

// The failing read is the last of its question, which by then has sorted the source's holes into buckets.
func TestAFailedReadLeavesNothingForLaterQuestions(t *testing.T) {
	fs := memfs.New()
	c := newClusterOn(t, 3, fs, "/data")
	c.declare(machine("a", "ayr", minute, 0, 9), machine("b", "troon", minute, 0, 9))
	c.save(c.run("a", 1, 90, 1), c.run("b", 1, 150, 2))
	c.flush()
	c.retract("a", start+10*minute, start+20*minute)
	failing, other := hours(6), hours(6)
	failing.Match, failing.By, other.Match, other.By = `{site="ayr"}`, []string{"machine"}, `{site="troon"}`, []string{"machine"}
	for allowed := int64(0); ; allowed++ {
		var reads atomic.Int64
		fs.SetFault(func(op memfs.Op, _ string) error {
			if op == memfs.OpRead && reads.Add(1) > allowed {
				return vfs.ErrNoDescriptor
			}
			return nil
		})
		_, err := c.nodes[0].Answer(t.Context(), failing)
		fs.SetFault(nil)
		for range 8 {
			c.expectTwin(other)
		}
		if c.expectTwin(failing); err == nil {
			return
		}
	}
}

// panickingShard stands for a bug in a scan.
type panickingShard struct{ view.Shard }

func (panickingShard) Read([]model.SourceID, model.Span) (*store.Reader, error) { panic("a bug") }

type lockedBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Buffer.Write(p)
}

func TestAPanicInATaskCostsOnlyItsQuestion(t *testing.T) {
	c := newCluster(t, 3)
	c.relabelled(200, 1, func(int) int64 { return 1 })
	for _, n := range c.nodes {
		n.Serve(func(ctx context.Context, shards []int) []View {
			views := n.runBarrier(ctx, shards)
			for i := range views {
				views[i].Shard = panickingShard{views[i].Shard}
			}
			return views
		})
	}
	small, large := hours(1), levelHours(24*90, "p50")
	large.By = []string{"machine"}
	for _, r := range []Request{small, large} {
		if _, err := c.nodes[0].Answer(t.Context(), r); err == nil || !strings.Contains(err.Error(), "a bug") {
			t.Errorf("got %v, want an error that names the panic", err)
		}
	}
	for _, n := range c.nodes {
		n.Serve(n.runBarrier)
	}
	c.expectTwin(small)
	c.log.Lock()
	defer c.log.Unlock()
	if text := c.log.String(); !strings.Contains(text, "level=ERROR") || !strings.Contains(text, "panickingShard") {
		t.Errorf("the log lacks an error with the stack:\n%s", text)
	}
}

func TestOnlyASourceThatRestsOnAnExpiredDayIsRefused(t *testing.T) {
	const horizon = start + model.Day
	c := newCluster(t, 3)
	long := func(name string, from, period, periods int64) wire.Machine {
		m := held(name, "ayr", period, periods, 0, 9)
		m.Start = &from
		return m
	}
	c.declare(held("a", "ayr", minute, 1, 0, 9), long("new", horizon+2*model.Hour, minute, 100*24*60),
		long("slow", model.Ceil(horizon, 7*model.Day), 7*model.Day, 2), long("mended", start, minute, 100*24*60))
	c.declare(wire.Machine{Name: "mended", Term: 2, Since: new(horizon + model.Hour),
		Streams: map[string]wire.Stream{"load": {Hold: wire.Minute}}})
	first := c.run("new", 1, 30, 5)
	first.Epoch, first.Time = horizon+2*model.Hour, horizon+2*model.Hour
	c.save(c.run("a", 1, 3000, 1), first)
	c.flush()
	c.change(c.latest().With(c.latest().Expire(horizon)))
	for _, s := range c.stores {
		must(t, s.Expire(horizon, nil))
	}
	for _, then := range []string{"avg", "max"} {
		for _, by := range [][]string{nil, {"machine"}} {
			r := levelHours(30, then)
			r.From, r.By, r.Detail = horizon+model.Hour, by, wire.DetailSummary
			c.expectTwin(r)
			r.From--
			_, err := c.nodes[0].Answer(t.Context(), r)
			if !wire.HasCode(err, wire.CodeExpired) || !strings.Contains(err.Error(), fmt.Sprint(horizon+model.Hour)) {
				t.Errorf("got %v, want to be sent to the seam", err)
			}
		}
	}
}
