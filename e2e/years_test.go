package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// life is how a cluster ages: for how many days, how many of them it keeps, how many machines
// come and go on each, at how many sites, and how many days lie between two check-ups.
type life struct{ days, kept, daily, sites, every int64 }

// chosenLife is short, unless LACUNA_YEARS is set: to "full", or to the five numbers of a life.
func chosenLife(t *testing.T) (l life) {
	switch chosen := os.Getenv("LACUNA_YEARS"); chosen {
	case "":
		return life{days: 13, kept: 2, daily: 400, sites: 1, every: 8}
	case "full":
		return life{days: 3 * 365, kept: 90, daily: 2000, sites: 10, every: 100}
	default:
		_, err := fmt.Sscan(chosen, &l.days, &l.kept, &l.daily, &l.sites, &l.every)
		must(t, err)
		return l
	}
}

// The test is not parallel, because it weighs the heap of the process. The first two nodes are never
// restarted, so that whatever they leak adds up.
func TestYearsOfPassingMachinesLeaveNodesLevel(t *testing.T) {
	c := startAging(t, chosenLife(t))
	var first checkUp
	for full := c.kept + 3; c.today < c.days; {
		c.liveADay()
		if c.today < full || (c.today-full)%c.every != 0 {
			continue
		}
		now := c.checkUp()
		t.Logf("day %4d: %v", c.today, now)
		if c.today == full {
			first = now
		}
		// Raft and the inventory's ledger drop their logs only now and then, so those have a fixed allowance.
		if c.today > full && now.heap > first.heapLimit() ||
			now.shards > first.shards*11/10 || now.others > 2*first.others+32<<20 {
			t.Errorf("the nodes have grown since day %d", full)
		}
	}
}

// aging is a cluster whose days pass as fast as it can take their readings.
type aging struct {
	*nodetest.Cluster
	life
	t       *testing.T
	archive *client.Client
	began   int64 // the start of day 1
	today   int64
	behind  atomic.Int64 // by how many milliseconds the nodes' clocks are
}

// A passing machine runs for an hour, in which each of its metrics takes a dozen readings.
const (
	passingPeriod   = 5 * client.Minute
	passingReadings = int64(client.Hour / passingPeriod)
)

func startAging(t *testing.T, l life) *aging {
	c := &aging{life: l, t: t, began: model.Floor(time.Now().UnixMilli(), model.Day) - l.days*model.Day}
	c.setClocks()
	c.Cluster = nodetest.Start(t, 3, func(cfg *node.Config) {
		cfg.Retention, cfg.TidyEvery = time.Duration(l.kept)*24*time.Hour, 200*time.Millisecond
		cfg.Now = func() time.Time { return time.UnixMilli(time.Now().UnixMilli() - c.behind.Load()) }
	})
	c.archive = c.Client(0)
	return c
}

func (c *aging) midnight() int64 { return c.began + (c.today-1)*model.Day }

func (c *aging) evening() int64 { return c.midnight() + 23*model.Hour }

func (c *aging) setClocks() { c.behind.Store(time.Now().UnixMilli() - c.evening()) }

// liveADay has a day's machines come, write and go. Most are retired afterwards, and every fourth is
// declared with its end, as by an import. Every tenth loses a reading. One metric's name changes weekly.
func (c *aging) liveADay() {
	c.today++
	c.setClocks()
	waittest.Eventually(c.t, "the new day is confirmed", func() bool {
		return c.archive.ConfirmClock(c.t.Context(), wire.ClockConfirmation{Now: c.evening()}) == nil
	})
	arrivals, departures := client.Declaration{Backdate: true}, client.Declaration{Backdate: true}
	var readings client.Write
	stream := client.Stream{Period: passingPeriod, Min: new(client.Float(0)), Max: new(client.Float(8))}
	streams := map[string]client.Stream{"jobs": stream, fmt.Sprint("load_", c.today/7): stream}
	for i := range c.daily {
		start := c.midnight() + i*22/c.daily*model.Hour
		m := client.Machine{
			Name: fmt.Sprint("vm", c.today, "-", i), Site: fmt.Sprint("cloud", i%c.sites), Start: &start,
			Labels: map[string]string{"image": fmt.Sprint("build", c.today)}, Streams: streams,
		}
		if end := start + model.Hour; i%4 == 0 {
			m.End = &end
		} else {
			departures.Machines = append(departures.Machines, client.Machine{Name: m.Name, End: &end})
		}
		arrivals.Machines = append(arrivals.Machines, m)
		for metric := range streams {
			run := client.Run{Machine: m.Name, Metric: metric, Seq: 1, Time: start}
			run.Values = slices.Repeat([]float64{1}, int(passingReadings))
			if i%10 == 0 {
				run.Seq, run.Time, run.Values = 2, start+int64(passingPeriod), run.Values[1:]
			}
			readings.Runs = append(readings.Runs, run)
		}
	}
	_, err := c.archive.Declare(c.t.Context(), arrivals)
	must(c.t, err)
	result, err := c.archive.Write(c.t.Context(), &readings)
	if must(c.t, err); len(result.Refused) > 0 {
		c.t.Fatalf("day %d: %+v", c.today, result.Refused[0])
	}
	_, err = c.archive.Declare(c.t.Context(), departures)
	must(c.t, err)
}

// checkUp is what a cluster costs. The test judges the sizes, and only reports the times.
type checkUp struct {
	heap           int64 // of a node
	shards, others int64 // the first node's files, less the log of readings
	start          time.Duration
	hour, all      time.Duration // questions about the last hour that had machines, and about all kept days
}

func (u checkUp) String() string {
	return fmt.Sprintf("heap %.1f MB, shards %.3f MB, other files %.1f MB, start %v, an hour %v, all days %v",
		float64(u.heap)/1e6, float64(u.shards)/1e6, float64(u.others)/1e6, u.start.Round(time.Millisecond),
		u.hour.Round(10*time.Microsecond), u.all.Round(10*time.Microsecond))
}

func (u checkUp) heapLimit() int64 { return u.heap*5/4 + 8<<20 }

func (c *aging) checkUp() (u checkUp) {
	for i := range 3 {
		waittest.Eventually(c.t, "the shards hold the kept days, and no others", func() bool {
			f := c.weighFolder(i)
			return f.tidy && f.flushed > 0
		})
	}
	hour := c.midnight() + 21*model.Hour
	u.hour = c.ask(hour, hour+model.Hour, -1)
	u.all = c.ask(c.midnight()-(c.kept-1)*model.Day, c.evening(), c.kept*(c.daily*passingReadings-c.daily/10))

	// Expiry and warming hold memory for a moment, and a leak for good, so the least of several weights counts.
	// That holds for the first check-up too, where a passing peak would raise the limit of all the others.
	u.heap = weighHeap()
	for range 10 {
		u.heap = min(u.heap, weighHeap())
	}

	// A checkpoint writes one shard after another. A clean stop writes them all, and so tells how many to wait for.
	c.Stop(2)
	want := c.weighFolder(2).flushed
	waittest.Eventually(c.t, "the first node has written today's readings of every shard", func() bool {
		f := c.weighFolder(0)
		u.shards, u.others = f.shards, f.others
		return f.tidy && f.flushed == want
	})
	began := time.Now()
	c.Start(2)
	c.WaitReady()
	u.start = time.Since(began)
	return u
}

// weighHeap returns a node's share of the live heap.
func weighHeap() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc) / 3
}

// ask returns the least of several times that a total takes. Its count of readings is checked, unless that is -1.
func (c *aging) ask(from, to, stored int64) time.Duration {
	var times []time.Duration
	for range 5 {
		began := time.Now()
		a, err := c.archive.Query(c.t.Context(), client.Query{
			Metric: "jobs", From: from, To: to, By: []string{"site"}, Detail: client.DetailSummary,
		})
		times = append(times, time.Since(began))
		if must(c.t, err); stored >= 0 && a.Stored != stored {
			c.t.Fatalf("day %d: %d readings are stored, want %d", c.today, a.Stored, stored)
		}
	}
	return slices.Min(times)
}

// folder describes a node's files.
type folder struct {
	shards, others int64
	flushed        int  // shards with a file for today
	tidy           bool // only the floor stands for the expired days
}

func (c *aging) weighFolder(i int) (f folder) {
	oldest, newest := c.midnight()/model.Day-c.kept-1, c.midnight()/model.Day
	tidy, flushed := true, map[string]bool{}
	err := filepath.WalkDir(c.Config(i).Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		var number, serial int64 // a file's number is that of its day plus one, or 0 for the floor
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d.part", &number, &serial); err == nil {
			f.shards += info.Size()
			if tidy = tidy && (number == 0 || number > oldest); number > newest {
				flushed[filepath.Dir(path)] = true
			}
		} else {
			f.others += info.Size()
		}
		return nil
	})
	f.flushed, f.tidy = len(flushed), err == nil && tidy
	return f
}
