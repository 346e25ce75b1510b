// Package movein copies history from a Prometheus or a VictoriaMetrics, under the names that a relay gives it.
//
// It finds out which targets there were, and when (survey.go, lives.go), and declares them all (plan.go, declare.go), so that
// no total is complete too soon. What no source stands for gets an addition or a tail (added.go, leftout.go).
// It then goes through each exporter's time in windows (copy.go), judges which scrapes are whole
// (scrapes.go, streams.go), and numbers them into the archive's tails (number.go). It keeps no state of its own: what is still
// a tail is still to do. See journal/moving-in.md.
package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/model"
)

// Origin is the old archive. See [origin.Server].
type Origin interface {
	Values(ctx context.Context, label string, span model.Span, selectors ...origin.Selector) ([]string, error)
	Read(ctx context.Context, selector origin.Selector, span model.Span, visit func(*origin.Series) error) error
}

// Options say what to copy.
type Options struct {
	// Relay has the selectors, the rules, the interval and all that bears on names.
	Relay  relay.Config
	Site   string
	Labels map[string]string
	// From is zero for all that the old archive has.
	From, To int64
	// KeptAll says that the old archive has every selected sample of its scrapes, whatever their counts say.
	KeptAll bool
	// Thinned says that it has fewer scrapes than were taken, so that a slower pace is no mistake in the interval.
	Thinned bool
	// SameSelectors says that the archive's scrapes were saved under these selectors, so a series that they lack was absent.
	SameSelectors bool
	// DryRun judges everything, and changes nothing.
	DryRun bool
	// Progress is told of each stage, and returns what is told of the work done in it, by one caller at a time.
	Progress func(stage string, size int64) func(done int64)

	// windowSamples is how many a window should have. Tests make it small.
	windowSamples int
}

// Tally counts what the old archive has of a target's scrapes, or of a stream's readings.
type Tally struct {
	// Known is how much of the time Due they account for, in milliseconds.
	Due, Known int64
	// Of those that are whole, the Copied have Samples, and the archive Had others already. Crowded ones share a slot.
	// Those that are LeftOut have no source in their time, and the Yielded may be in a spool. InGaps lie where another has numbered.
	Copied, Samples, Had, Crowded, LeftOut, Yielded, InGaps int64
	// The rest have an up of 0, another number of samples than their count, no count, or are in doubt otherwise.
	Failed, Short, Uncounted, Doubtful int64
	// Added is how many samples have gone into additions.
	Added int64
}

// Add adds another tally.
func (t *Tally) Add(o Tally) {
	*t = Tally{
		t.Due + o.Due, t.Known + o.Known, t.Copied + o.Copied, t.Samples + o.Samples, t.Had + o.Had, t.Crowded + o.Crowded, t.LeftOut + o.LeftOut,
		t.Yielded + o.Yielded, t.InGaps + o.InGaps, t.Failed + o.Failed, t.Short + o.Short, t.Uncounted + o.Uncounted, t.Doubtful + o.Doubtful, t.Added + o.Added,
	}
}

// Source is the outcome for a target under one set of labels, or for a plain stream.
type Source struct {
	Machine, Name string
	Tally
	// Gone is the time of its last scrape, if that is long before the end and nothing took its place.
	Gone int64
	// Unscraped has the targets that stand for selected series which belong to none of its scrapes.
	Unscraped []string
}

// Summary is the outcome of a copy.
type Summary struct {
	// Span is from the first scrape to the last.
	model.Span
	Sources []Source
	// Parts are the machines that have another's history for a time, and Tails the sources that stand for what is left out.
	Parts, Tails []Stretch
}

// Stretch is the time of a machine, or of the source with some Name.
type Stretch struct {
	Machine, Name string
	model.Span
}

const (
	// workers is how many exporters are read at once. The old archive is likely to be in use.
	workers = 4
	// usualWindow is how many samples a window should have.
	usualWindow = 1 << 19
)

type job struct {
	Options
	old      Origin
	archive  *client.Client
	namer    relay.Namer
	interval int64
	period   int64
	now      int64
	horizon  int64
	horizons map[string]int64 // of the streams that expire sooner

	// ever is from the first scrape that the survey has met to the last, and seen the same within the range.
	ever, seen model.Span
	// lived has that time of each machine's targets, and witnesses their labels.
	lived     map[string]model.Span
	witnesses map[string]map[address]witness
	exporters map[address]*exporter
	streams   map[streamKey]*stream

	// began is a time before which the old archive has nothing, and ups has its targets under all their labels.
	began                             int64
	ups                               map[address]*exporter
	overridden, tellsApart, ownLabels map[jobLabel]bool
	// sites has the values of the label site on the selected targets and streams.
	sites map[string]bool
	// metrics has the selected ones of some jobs.
	metrics map[string][]string

	// declaring is held to change a machine, once the copy runs.
	declaring sync.Mutex
}

// Copy copies what the archive lacks. If the archive refuses only some scrapes, there is both a summary and an error.
func Copy(ctx context.Context, old Origin, archive *client.Client, o Options) (*Summary, error) {
	ctx = client.AsStored(ctx)
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return nil, aboutToken(err)
	}
	j := &job{
		Options: o, old: old, archive: archive, namer: relay.NewNamer(o.Relay), interval: int64(o.Relay.Interval), horizon: cluster.Horizon,
		horizons: cluster.Horizons, now: time.Now().UnixMilli(),
		lived: map[string]model.Span{}, overridden: map[jobLabel]bool{}, tellsApart: map[jobLabel]bool{},
		ownLabels: map[jobLabel]bool{}, metrics: map[string][]string{},
	}
	j.period = int64(relay.StreamFor(j.interval).Period)
	j.windowSamples = cmp.Or(j.windowSamples, usualWindow)
	j.From, j.To = model.Floor(j.From, j.period), min(model.Ceil(j.To, j.period), model.Floor(j.now-j.interval, j.period)) // a scrape may take that long
	switch {
	case j.From >= j.To:
		return nil, errors.New("--from must be before --to, and in the past")
	case j.From != 0 && j.From < j.horizon:
		return nil, j.beyondRetention("--from is", j.From)
	}
	listed, err := j.list(ctx, fmt.Sprintf("{site=%q}", j.Site))
	if err != nil {
		return nil, aboutToken(err)
	}
	if err := j.survey(ctx, slices.Max(append(slices.Collect(maps.Values(j.reaches(listed))), j.To))); err != nil {
		return nil, err
	}
	machines, err := j.arrange(listed)
	if err != nil {
		return nil, err
	}
	if err := j.declare(ctx, machines); err != nil {
		return nil, aboutToken(err)
	}
	tasks := j.tasksOf(machines)
	if err = j.runAll(ctx, tasks); err == nil {
		err = j.declareShortfalls(ctx, machines)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nrun the command again to go on from here", err)
	}
	return j.summary(machines, tasks)
}

func (j *job) beyondRetention(what string, t int64) error {
	return fmt.Errorf("%s %s, and this archive keeps nothing before %s: give --from %[3]s, or lengthen its retention with lacuna retention set, "+
		"which adds earlier days only while it has no machine",
		what, spell(t), spell(j.horizon))
}

func (j *job) runAll(ctx context.Context, tasks []*task) error {
	var size int64
	for _, t := range tasks {
		size += t.span.Length()
	}
	var mu sync.Mutex
	advance := j.Progress("copying", size)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, t := range tasks {
		group.Go(func() error {
			return t.run(ctx, func(done int64) {
				mu.Lock()
				defer mu.Unlock()
				advance(done)
			})
		})
	}
	return group.Wait()
}

func (j *job) summary(machines []*machine, tasks []*task) (_ *Summary, refusal error) {
	s := &Summary{Span: j.seen}
	var trouble []error
	for _, m := range machines {
		trouble = append(trouble, m.trouble...)
		for _, member := range m.family() {
			if s.Tails = append(s.Tails, member.tails...); member.isPart {
				s.Parts = append(s.Parts, Stretch{Machine: member.name, Span: member.span.Intersect(m.span)})
			}
		}
	}
	for _, t := range tasks {
		refusal = cmp.Or(refusal, t.refusal)
		for _, o := range t.outlets {
			if !o.isTallied || o.span.Empty() {
				continue
			}
			source := Source{Machine: o.machine.name, Name: o.name, Tally: o.tally, Unscraped: o.unscraped}
			if l := o.life; l != nil && l.until == model.Forever && l.last < j.seen.To-2*cadence.Hold(max(j.interval, l.step)) {
				source.Gone = l.last
			}
			s.Sources = append(s.Sources, source)
		}
	}
	slices.SortStableFunc(s.Sources, func(a, b Source) int { return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Name, b.Name)) })
	return s, errors.Join(append(trouble, refusal)...)
}

func spell(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }

// hull returns the least span that has both. Either may be empty.
func hull(a, b model.Span) model.Span {
	if b.Empty() {
		return a
	}
	if a.Empty() {
		return b
	}
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}
