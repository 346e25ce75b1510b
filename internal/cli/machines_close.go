package cli

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

type machinesCloseCmd struct {
	targetFlags
	Metric  string `help:"Close this metric alone."`
	From    string `placeholder:"TIME" help:"Close every tail that reaches past this time, from its beginning (default: each source's last silence alone)."`
	Through string `default:"now" placeholder:"TIME" help:"Close no further than this time (default: ${default})."`
	Connection
}

// closing is a mark that turns a tail into a pause from the time from on. One that only prepares for the next has
// no such time before its end.
type closing struct {
	client.Mark
	from int64
}

func (c *machinesCloseCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	closings, err := c.plan(ctx, archive)
	if err != nil {
		return err
	}
	isUnnamed := func(c closing) bool { return strings.HasPrefix(c.Machine, wire.Unnamed("")) }
	if i := slices.IndexFunc(closings, isUnnamed); i >= 0 {
		fmt.Fprintf(console.Err, "%s stands for other machines, so its tail cannot be closed: retire it, or void that time.\n", printable(closings[i].Machine))
		closings = slices.DeleteFunc(closings, isUnnamed)
	}
	if len(closings) == 0 {
		_, err := fmt.Fprintln(console.Out, "Nothing to close: the selected sources have no such tail.")
		return err
	}
	var w client.Write
	tails := 0
	planned := planOutput(console.Out, c.Yes)
	s := newSheet(planned, "", "machine", "metric", "from", "through")
	for _, closing := range closings {
		w.Marks = append(w.Marks, closing.Mark)
		if closing.from < closing.Through {
			tails++
			s.row(s.text(closing.Machine), s.text(closing.Metric), clock(closing.from), clock(closing.Through))
		}
	}
	if err := s.flush(); err != nil {
		return err
	}
	if err := c.confirmed("Answers will call these stretches complete, and readings that come late for them will be refused."); err != nil {
		return err
	}
	result, err := archive.Write(ctx, &w)
	if err != nil {
		return err
	}
	if len(result.Refused) > 0 {
		first := w.Marks[*result.Refused[0].Mark]
		return fmt.Errorf("of %s, %d could not be closed, the first %s on %s: %s",
			plural(tails, "tail"), min(len(result.Refused), tails), first.Metric, first.Machine, result.Refused[0].Message)
	}
	return planned.done("\nClosed %s.\n", plural(tails, "tail"))
}

func (c *machinesCloseCmd) plan(ctx context.Context, archive *client.Client) (closings []closing, _ error) {
	times, err := archiveTimes(ctx, archive)
	if err != nil {
		return nil, err
	}
	job := closer{silentFor: int64(c.SilentFor), now: times.Now, horizonOf: times.HorizonOf, selected: map[termName]bool{}}
	if job.through, err = parseTime(c.Through, time.UnixMilli(times.Now)); err != nil {
		return nil, usageError(fmt.Errorf("--through: %w", err))
	}
	if c.From != "" {
		job.from = new(int64)
		if *job.from, err = parseTime(c.From, time.UnixMilli(times.Now)); err != nil {
			return nil, usageError(fmt.Errorf("--from: %w", err))
		}
	}
	selected, _, err := c.choose(ctx, archive)
	if err != nil {
		return nil, err
	}
	terms, err := allTerms(ctx, archive, selected)
	if err != nil {
		return nil, err
	}
	machinesWith := map[string][]string{}
	for _, m := range selected {
		job.selected[termName{m.Name, m.Term}] = true
		for metric, stream := range m.Streams {
			if isChosen(c.Metric, metric, stream) {
				machinesWith[metric] = append(machinesWith[metric], m.Name)
			}
		}
	}
	if len(machinesWith) == 0 && c.Metric != "" {
		return nil, fmt.Errorf("no selected machine has the metric %s: see lacuna machines", c.Metric)
	}
	if c.Metric == "" {
		job.heard = map[string]model.Span{}
	}
	for metric, names := range machinesWith {
		for some := range slices.Chunk(slices.Compact(names), namesAtOnce) {
			job.tailFinder = newTailFinder(archive, metric, some, terms, times.HorizonOf(metric))
			for _, name := range some {
				found, err := job.closingsOf(ctx, name)
				if err != nil {
					return nil, err
				}
				closings = append(closings, found...)
			}
		}
	}
	slices.SortFunc(closings, func(a, b closing) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.from, b.from),
			cmp.Compare(a.Through, b.Through))
	})
	return slices.Compact(closings), nil
}

// ranUntil returns the end of the slot of a machine's last reading, or time t if it has none after that. A report on an
// exporter does not count, since it goes on while the machine is off.
func (c *closer) ranUntil(ctx context.Context, machine string, t int64) (int64, error) {
	if heard, known := c.heard[machine]; c.heard == nil || known && heard.From <= t {
		return max(t, heard.To), nil
	}
	heard, periods := model.Span{From: t, To: t}, map[string]int64{}
	for _, term := range c.terms[machine] {
		for metric, stream := range term.Streams {
			if isChosen("", metric, stream) && (stream.Target == nil || !selection.IsReport(path.Base(metric))) {
				periods[metric] = int64(stream.Period)
			}
		}
	}
	for metric, period := range periods {
		open := model.Span{From: model.Ceil(max(heard.To, c.horizonOf(metric)), period), To: model.Ceil(c.now, period)}
		for from := open.From; !open.Empty(); from = model.Floor(open.From+open.Length()/2, period) {
			answer, err := c.archive.Query(client.AsStored(ctx), client.Query{
				Metric: metric, Match: client.MatchMachines(machine), From: from, To: open.To, Over: "count", Detail: client.DetailSummary,
			})
			switch {
			case client.HasCode(err, client.CodeExpired):
				open.From = from + period
			case err != nil:
				return 0, err
			case answer.Stored > 0:
				open.From, heard.To = from+period, from+period
			default:
				open.To = from
			}
		}
	}
	c.heard[machine] = heard
	return heard.To, nil
}

type termName struct {
	machine string
	number  int
}

// closer finds the marks for one metric.
type closer struct {
	*tailFinder
	// from is nil for each source's last silence alone.
	from                    *int64
	through, silentFor, now int64
	selected                map[termName]bool
	// heard has, by machine, from when ranUntil has looked, and what it found. It is nil if only one metric is closed.
	heard     map[string]model.Span
	horizonOf func(metric string) int64
}

// span returns the time that a machine's tails must touch. Its last silence touches its last instant: the present
// one, or the one before its end.
func (c *closer) span(machine string) model.Span {
	if c.from != nil {
		return model.Span{From: *c.from, To: c.now + 1}
	}
	var last int64
	for _, m := range c.terms[machine] {
		if stream, has := m.Streams[c.metric]; has && *cmp.Or(m.Since, new(int64)) <= c.now {
			last = min(c.now, endOf(&m, stream)-1)
		}
	}
	return model.Span{From: last, To: last + 1}
}

func (c *closer) closingsOf(ctx context.Context, machine string) (closings []closing, _ error) {
	found, err := c.in(ctx, machine, c.span(machine))
	if err != nil {
		return nil, err
	}
	for _, t := range found {
		tails, err := c.joined(ctx, t)
		if err != nil {
			return nil, err
		}
		if min(cmp.Or(tails[len(tails)-1].To, c.now), c.now)-tails[0].From < c.silentFor {
			continue
		}
		if last := tails[len(tails)-1]; cmp.Or(last.To, model.Forever) >= endOf(last.term, last.term.Streams[c.metric]) {
			off := tails[0].From + int64(max(last.term.Streams[c.metric].Hold, closeSlack))
			if ran, err := c.ranUntil(ctx, machine, off); err != nil {
				return nil, err
			} else if ran > off {
				closings = append(closings, c.closeFrom(tails, ran)...)
				continue
			}
		}
		sequel, err := c.sequelOf(ctx, tails)
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(tails) && sequel != laterNumber; i++ {
			carriesOn := sequel != anotherEpoch && i == len(tails)-1
			closings = append(closings, c.close(tails[i], tails[0], carriesOn)...)
		}
	}
	return closings, nil
}

// closeSlack is how far apart a machine's sources may fall silent as it shuts down.
const closeSlack = 5 * client.Minute

// closeFrom returns the marks for what lies after time t of some tails.
func (c *closer) closeFrom(tails []termTail, t int64) (closings []closing) {
	for _, tail := range tails {
		tail.From = max(tail.From, model.Ceil(t, c.period(tail.term)))
		tail.Epoch, tail.Seq = tail.From, 0
		closings = append(closings, c.close(tail, tail, false)...)
	}
	return closings
}

// close returns the marks for one of some joined tails, given the first. carriesOn tells that the first's epoch may
// have readings after this tail, in its term.
func (c *closer) close(t, first termTail, carriesOn bool) []closing {
	period := c.period(t.term)
	limit := model.Floor(c.through, period)
	if end := endOf(t.term, t.term.Streams[c.metric]); end <= c.through {
		limit = model.Ceil(end, period)
	}
	mark := client.Mark{
		Machine: t.term.Name, Metric: c.metric, Epoch: min(t.Epoch, t.From), Seq: t.Seq, Through: min(cmp.Or(t.To, limit), limit),
	}
	mark.Belief = wire.AnyHold
	switch {
	case mark.Through <= t.From || !c.selected[termName{t.term.Name, t.term.Term}]:
		return nil
	case t == first:
		return []closing{{mark, t.From}}
	case !carriesOn && mark.Through == t.To:
		mark.Epoch, mark.Seq = t.From, 0
		return []closing{{mark, t.From}}
	}
	// An epoch that began at the seam would refuse the producer's next number. So the marks keep its own, and the
	// term cannot tell that its first slot was empty.
	mark.Epoch, mark.Seq = min(first.Epoch, first.From), first.Seq
	opening := mark
	if opening.Through = t.From + period; opening.Through == mark.Through {
		return nil
	}
	return []closing{{opening, opening.Through}, {mark, opening.Through}}
}
