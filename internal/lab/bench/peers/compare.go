package peers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	askings = 9
	// slowAsking is a wait after which a question is not asked again.
	slowAsking = 10 * time.Second
)

// Comparison measures stores on one metric.
type Comparison struct {
	// Federation has one stream, which began more than History ago.
	Federation *sim.Federation
	// Wide, if set, has the series that are loaded and asked about in its place. No live readings are then timed.
	Wide *sim.Wide
	// Peers begins with the one whose answers the others must agree with.
	Peers []Peer
	CPUs  bench.CPUs
	// Dir holds each store's data while it is measured.
	Dir  string
	Port int
	// LoadOnly leaves out the questions and the live readings.
	LoadOnly bool
	// LiveOnly leaves out all but the live readings, which are timed for LiveFor.
	LiveOnly bool
	LiveFor  time.Duration
	// MixFor is how long the mix of questions is asked.
	MixFor time.Duration
	Log    bench.Log
}

// result is one store's figures. What it has not got is zero.
type result struct {
	name             string
	waits            map[row][]time.Duration
	costs            map[row]float64 // mean milliseconds of processor time
	mix              float64         // questions a second
	backlog          float64         // million readings a second
	backlogCPU       float64         // microseconds a reading
	live             liveFigures
	bytes            float64 // a reading, in one replica
	agreed, differed int
	example          string // of a difference
}

// Run measures each store in turn.
func (c Comparison) Run(ctx context.Context) (*Table, error) {
	what := string(c.Federation.Streams[0].Metric)
	if c.Wide != nil {
		what = "series"
	}
	table := &Table{title: fmt.Sprintf("%d days of %s; %s; %d CPUs", History/sim.Day, what, c.Federation.Signature(), c.CPUs.Count())}
	reference := map[question]cells{}
	for _, peer := range c.Peers {
		r, err := c.measure(ctx, peer, reference)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", peer.Name, err)
		}
		table.results = append(table.results, r)
	}
	return table, nil
}

// measure loads and asks a store, stops it to weigh its files, and starts it again for live readings.
func (c Comparison) measure(ctx context.Context, peer Peer, reference map[question]cells) (result, error) {
	f, r := c.Federation, result{name: peer.Name, waits: map[row][]time.Duration{}, costs: map[row]float64{}}
	home, err := os.MkdirTemp(c.Dir, "lacuna-peer-")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(home)
	s := setting{f: f, wide: c.Wide, metric: string(f.Streams[0].Metric), dir: filepath.Join(home, "data"), cpus: c.CPUs, port: c.Port}
	if s.address, err = freeAddress(c.Port); err != nil {
		return r, err
	}
	if err := os.Mkdir(s.dir, 0o700); err != nil {
		return r, err
	}
	if !c.LiveOnly {
		if err := c.measureHistory(ctx, peer, s, &r, reference); err != nil || c.LoadOnly || c.Wide != nil {
			return r, err
		}
	}
	s.live = true
	err = peer.with(ctx, s, func(st store) (err error) {
		r.live, err = c.measureLive(ctx, s, st)
		return err
	})
	return r, err
}

func (c Comparison) measureHistory(ctx context.Context, peer Peer, s setting, r *result, reference map[question]cells) error {
	f, load := c.Federation, c.Federation.Load
	if c.Wide != nil {
		load = c.Wide.Load
	}
	var sent sim.Sent
	err := peer.with(ctx, s, func(st store) (err error) {
		used := bench.CPUSeconds(st.processes())
		history := sim.History{From: f.Start, To: f.Start + History, Window: peer.window, Progress: c.Log.Bar}
		if sent, err = load(ctx, history, st.write); err != nil {
			return err
		}
		r.backlog, r.backlogCPU = sent.Rate(), 1e6*(bench.CPUSeconds(st.processes())-used)/float64(sent.Readings)
		fmt.Fprintf(c.Log.Notes, "%s took %s\n", peer.Name, sent)
		if err := st.settle(ctx); err != nil || c.LoadOnly {
			return err
		}
		if err := c.askAll(ctx, st, r, reference); err != nil || c.Wide != nil {
			return err
		}
		r.mix, err = c.measureMix(ctx, st)
		return err
	})
	if err != nil || peer.copies == 0 {
		return err
	}
	size, err := sizeOf(s.dir)
	r.bytes = float64(size) / float64(peer.copies) / float64(sent.Readings)
	return err
}

func (c Comparison) askAll(ctx context.Context, st store, r *result, reference map[question]cells) error {
	rows, draw := rows, c.question
	if c.Wide != nil {
		rows, draw = wideRows, c.wideQuestion
	}
	for _, row := range rows {
		used := bench.CPUSeconds(st.processes())
		var replies []reply
		for i := range askings {
			q, began := draw(row, i), time.Now()
			reply, err := st.ask(ctx, q)
			if errors.Is(err, errNoSuchThing) {
				break
			}
			if err != nil {
				return fmt.Errorf("%s: %w", row, err)
			}
			wait := reply.end.Sub(began)
			r.waits[row], replies = append(r.waits[row], wait), append(replies, reply)
			if wait > slowAsking {
				break
			}
		}
		r.costs[row] = 1000 * (bench.CPUSeconds(st.processes()) - used) / float64(max(len(replies), 1))
		for i, reply := range replies {
			if err := r.compare(draw(row, i), reply, reference); err != nil {
				return fmt.Errorf("%s: %w", row, err)
			}
		}
	}
	return nil
}

// compare counts the reference's cells that a reply has too. The first reply to a question becomes the reference.
func (r *result) compare(q question, reply reply, reference map[question]cells) error {
	got, err := reply.cells()
	if err != nil {
		return err
	}
	want, known := reference[q]
	if !known {
		reference[q] = got
		return nil
	}
	for c, figure := range want {
		if theirs, found := got[c]; found && math.Abs(theirs-figure) <= 1e-9*math.Abs(figure) {
			r.agreed++
		} else {
			r.differed++
			r.example = fmt.Sprintf("%s: %s at %d is %v (present: %t), not %v", q.row, c.name, c.at, theirs, found, figure)
		}
	}
	if everyCell := q.row == held || q.row == gaps || q.row == rawDay; everyCell && len(got) > len(want) {
		r.differed += len(got) - len(want)
		r.example = fmt.Sprintf("%s: %d figures, not %d", q.row, len(got), len(want))
	}
	return nil
}

func sizeOf(dir string) (size int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size, err
}
