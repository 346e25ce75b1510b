package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// sampleLimit is how many cells, and how many machines' reports, are kept of an answer.
const sampleLimit = 24

// Record is everything measured in a run. The records of several processes can be merged.
type Record struct {
	Federation    string
	Mix           Mix
	Duration      time.Duration
	Rate          float64
	JSON, Unpaced bool
	// Fault says what was done at FaultAt and at LaterFaults, if anything.
	Fault       string
	FaultAt     time.Duration
	LaterFaults []time.Duration `json:",omitempty"`

	Waits []Wait
	// Failures are those that belong to no Wait.
	Failures []string
	// Repeats counts questions that were asked before.
	Repeats int
	// Checked counts what was compared with the truth, in that many Answers,
	// of which CellsTooLarge had no cell within the budget, and ReportsOnly had no budget.
	Checked                             sim.Verified
	Answers, CellsTooLarge, ReportsOnly int

	BacklogReadings int64
	BacklogTook     time.Duration
	// BacklogHeld is the share of the backlog that an earlier run had already sent.
	BacklogHeld float64

	// Lost, if set, says which readings were acknowledged during the run and not found after it.
	Lost  string `json:",omitempty"`
	saved *savedReadings

	// Agents opened Dials connections in all. BacklogStored is how much of their backlog a query then found.
	Agents               int
	Dials, BacklogStored int64

	// Waiting is how many schedulers were, on average. Reasons counts why their waits ended.
	Waiting float64
	Reasons map[string]int

	// OwnCores is what the benchmark's processes used during the run.
	OwnCores float64

	// Of a local cluster only: the cores in use during the run, the most resident bytes of all
	// nodes and of any one, and how long the failed node took to be ready again.
	Cores              float64
	Memory, NodeMemory uint64
	Ready              time.Duration
}

// Wait is one request.
type Wait struct {
	Class Class
	// At is when it was due, from the beginning of the run. Took runs from then to its last byte.
	At, Took time.Duration
	// What is the question or the site.
	What string `json:",omitempty"`
	// Failure, if set, makes the wait infinite.
	Failure string `json:",omitempty"`
}

const wrongPrefix = "WRONG ANSWER: "

func wrong(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(wrongPrefix + err.Error())
}

func (r *Record) add(class Class, at, took time.Duration, what string, err error) {
	w := Wait{Class: class, At: at, Took: took, What: what}
	if err != nil {
		w.Took, w.Failure = 0, err.Error()
	}
	r.Waits = append(r.Waits, w)
}

// Wrong counts the answers that contradict themselves or the truth.
func (r *Record) Wrong() (n int) {
	if r.Lost != "" || r.Agents > 0 && r.BacklogStored < r.BacklogReadings {
		n++ // a count after the run lacks readings that were acknowledged
	}
	for _, w := range r.Waits {
		if strings.HasPrefix(w.Failure, wrongPrefix) {
			n++
		}
	}
	return n
}

// Merge adds what another process recorded of the same run.
func (r *Record) Merge(o *Record) error {
	if r.Federation != o.Federation || r.Duration != o.Duration {
		return fmt.Errorf("%s of %s and %s of %s are not the same run", r.Duration, r.Federation, o.Duration, o.Federation)
	}
	if r.Rate == 0 {
		r.Mix = o.Mix
	} else if o.Rate > 0 && r.Mix != o.Mix {
		return fmt.Errorf("the mixes %s and %s are not the same run", r.Mix, o.Mix)
	}
	r.Rate += o.Rate
	r.Unpaced = r.Unpaced || o.Unpaced
	r.Waits = append(r.Waits, o.Waits...)
	r.Failures = append(r.Failures, o.Failures...)
	r.Lost = cmp.Or(r.Lost, o.Lost)
	r.OwnCores += o.OwnCores
	r.Repeats += o.Repeats
	r.Waiting += o.Waiting
	for reason, n := range o.Reasons {
		r.Reasons[reason] += n
	}
	r.Checked.Add(o.Checked)
	r.Answers += o.Answers
	r.CellsTooLarge += o.CellsTooLarge
	r.ReportsOnly += o.ReportsOnly
	r.Agents += o.Agents
	r.Dials += o.Dials
	r.BacklogStored += o.BacklogStored
	r.BacklogReadings += o.BacklogReadings
	r.BacklogTook = max(r.BacklogTook, o.BacklogTook)
	r.BacklogHeld = max(r.BacklogHeld, o.BacklogHeld)
	return nil
}

// sampled is what was kept of the answer to Waits[wait].
type sampled struct {
	*sim.Sample
	wait int
}

// budget is how many readings may be generated to check one answer.
func budget(class Class) int64 {
	switch class {
	case Everything:
		return 60e6
	case Labels, WeekHourly, WeekOffset:
		return 15e6
	default:
		return 2e6
	}
}

// mostBudgets is how many answers of a record get a budget, so that checking a fast run takes no longer than making it.
const mostBudgets = 20_000

// verify compares the samples with the truth, on every core.
func (r *Record) verify(ctx context.Context, f *sim.Federation, settled int64, samples []sampled) error {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range samples {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			w := &r.Waits[s.wait]
			var allowed int64
			if i*mostBudgets%len(samples) < mostBudgets { // which spreads them evenly
				allowed = budget(w.Class)
			}
			checked, err := f.Verify(s.Sample, &sim.Oracle{Settled: settled}, allowed)
			if err != nil {
				w.Failure = wrong(err).Error()
			}
			mu.Lock()
			defer mu.Unlock()
			r.Checked.Add(checked)
			r.Answers++
			if allowed == 0 {
				r.ReportsOnly++
			} else if checked.Cells == 0 {
				r.CellsTooLarge++
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func describe(f *sim.Federation) string {
	streams := make([]string, len(f.Streams))
	for i, s := range f.Streams {
		streams[i] = fmt.Sprintf("%s since %s", s.Metric, time.UnixMilli(s.Start).UTC().Format(time.DateOnly))
	}
	return f.Signature() + "; " + strings.Join(streams, ", ")
}
