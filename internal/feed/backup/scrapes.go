package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A target's history may not fit in memory. So its frame of readings has only its holes and its scrapes' digests, and the
// scrapes follow in frames of their own. A restore plans the target's runs from the first, and fills them from the others.

// frameWeight closes a frame of scrapes.
const frameWeight = 2 * writeReadings

// copyScrapes writes those of the targets among some sources.
func (w *writer) copyScrapes(ctx context.Context, sources map[sourceName]life, putOff map[sourceName]bool) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for name, l := range sources {
		if l.target == nil || putOff[name] || running.Err() != nil {
			continue
		}
		group.Go(func() error {
			if err := w.copyTarget(running, name, l); err != nil {
				return fmt.Errorf("reading %s of %s: %w", name.metric, name.machine, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (w *writer) copyTarget(ctx context.Context, name sourceName, l life) error {
	all := []model.Span{{From: max(w.kept.HorizonOf(name.metric), l.begin), To: min(l.end, client.MaxTime-1)}}
	_, err := readScrapes(ctx, w.client, w.client.StreamReadings, name, all, func(frame []byte) error {
		packed := w.file.packer.EncodeAll(frame, nil)
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.file.write(scrapesFrame, packed)
	})
	return err
}

type streamFunc func(context.Context, client.Selection, func(*client.SourceReadings) error) (*client.Readings, error)

// readScrapes passes on those of a target that lie in some ordered spans, and returns their number. It goes on where a
// stream broke off. A frame is a binary write, whose runs name the backup's term.
func readScrapes(
	ctx context.Context, c *client.Client, stream streamFunc, name sourceName, spans []model.Span, each func(frame []byte) error,
) (scrapes int64, _ error) {
	var frame client.Write
	weight := 0
	closeFrame := func() error {
		contents, err := frame.AppendBinary(nil)
		if err != nil || len(frame.Runs) == 0 {
			return err
		}
		frame.Runs, weight = nil, 0
		return each(contents)
	}
	s := client.Selection{
		Metric: name.metric, Match: client.MatchMachines(name.machine), Scrapes: true, From: spans[0].From, To: spans[len(spans)-1].To,
	}
	err := persist(ctx, c, &s, func() error {
		if s.From >= s.To {
			return nil
		}
		_, err := stream(ctx, s, func(source *client.SourceReadings) error {
			if termOf(source) != name.term {
				return nil
			}
			runs, n := runsWithin(source.Runs, spans)
			for _, run := range runs {
				frame.Runs = append(frame.Runs, client.Run{
					Machine: name.machine, Metric: name.metric, Belief: client.Belief{Term: name.term},
					Epoch: run.Epoch, Seq: run.Seq, Times: run.Times, Scrapes: run.Scrapes,
				})
				weight, s.From = weight+scrape.Weight(run.Scrapes), run.Times[len(run.Times)-1]+1
			}
			scrapes += n
			if weight < frameWeight {
				return nil
			}
			return closeFrame()
		})
		return err
	})
	return scrapes, cmp.Or(err, closeFrame())
}

// awaitedRun is scrapes that a restore is to write, from the time first to the time last.
type awaitedRun struct {
	machine            string // the archive's name
	epoch, first, last int64
}

// await takes a target's runs out of the facts that are about to be written, from some index on.
func (r *restorer) await(machine string, name sourceName, w *facts, from int) {
	var runs []awaitedRun
	for _, run := range w.runs[from:] {
		runs = append(runs, awaitedRun{run.Machine, run.Epoch, run.Times[0], run.Times[len(run.Times)-1]})
	}
	for _, m := range r.target.machines[machine] {
		later, ok := lifeOf(&m, m.Streams[name.metric])
		if !ok || later.begin >= later.end || sinceOf(&m) <= r.lives[name].since || later.target.SelectsAs(r.lives[name].target) {
			continue
		}
		if outside := cutOut(runs, later.begin, later.end); !slices.Equal(outside, runs) {
			runs = outside
			r.refused.note(fmt.Errorf("%s of %s: %w", name.metric, machine, errSelectedOtherwise))
		}
	}
	w.runs = w.runs[:from]
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaited[name] = runs
}

// There they would say that series are absent which were only not selected.
var errSelectedOtherwise = errors.New("some scrapes lie in a later term of the archive, which has other labels or another profile, " +
	"so they are left out: restore into an empty archive")

// cutOut returns the parts of some runs that lie outside a time.
func cutOut(runs []awaitedRun, from, to int64) (outside []awaitedRun) {
	for _, run := range runs {
		before, after := run, run
		before.last, after.first = min(run.last, from-1), max(run.first, to)
		outside = append(outside, before, after)
	}
	return slices.DeleteFunc(outside, func(run awaitedRun) bool { return run.first > run.last })
}

// restoreScrapes is one pass over a frame of scrapes.
func (r *restorer) restoreScrapes(ctx context.Context, packed []byte, p *pass) error {
	contents, err := unpack(packed)
	if err != nil {
		return err
	}
	return r.fillRuns(ctx, contents, func(run *client.Run) sourceName { return sourceName{run.Machine, run.Metric, run.Term} }, p)
}

// timesOf returns the time of each scrape of a run.
func timesOf(run *client.Run) []int64 {
	times := run.Times
	for i := len(times); i < len(run.Scrapes); i++ {
		times = append(times, run.Time+int64(i)*int64(run.Step))
	}
	return times
}

// fillRuns writes the awaited scrapes of a frame. So it leaves out those that were saved after their target's holes were read.
func (r *restorer) fillRuns(ctx context.Context, contents []byte, sourceOf func(*client.Run) sourceName, p *pass) error {
	frame, err := new(client.WriteDecoder).Decode(contents)
	if err != nil {
		return errors.New("the backup's scrapes are damaged: use another copy")
	}
	var w facts
	for _, run := range frame.Runs {
		awaited := r.awaited[sourceOf(&run)]
		times := timesOf(&run)
		next, _ := slices.BinarySearchFunc(awaited, times[0], func(a awaitedRun, t int64) int { return cmp.Compare(a.last, t) })
		for ; next < len(awaited) && awaited[next].first <= times[len(times)-1]; next++ {
			a := awaited[next]
			i, _ := slices.BinarySearch(times, max(a.first, p.HorizonOf(run.Metric)))
			j, _ := slices.BinarySearch(times, a.last+1)
			if i < j && a.epoch == run.Epoch {
				w.runs = append(w.runs, client.Run{
					Belief: wire.AnyHold, Machine: a.machine, Metric: run.Metric,
					Epoch: run.Epoch, Seq: run.Seq + int64(i), Times: times[i:j], Scrapes: run.Scrapes[i:j],
				})
			}
		}
	}
	return r.send(ctx, &w, p)
}
