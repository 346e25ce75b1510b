package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

type machinesRetireCmd struct {
	targetFlags
	At     string `default:"now" placeholder:"TIME" help:"The end: a time, or 'last' for when each machine was last heard of (default: ${default})."`
	Metric string `help:"End this stream alone."`
	Connection
}

// retirement is what the command will do.
type retirement struct {
	ends []client.Machine
	// terms are those in which series take over from a stream.
	terms []client.Machine
	// marks say that machines were off from their deaths to ends that cannot lie so early.
	marks []client.Mark
	// unchanged are the named machines that need no end, or are not silent.
	unchanged, omitted omissions
	sheet              *sheet
}

func (c *machinesRetireCmd) Run(ctx context.Context, console *Console) error {
	at, err := parseTime(c.At, time.Now())
	if err != nil && c.At != "last" {
		return usageError(fmt.Errorf("--at: %w, or last", err))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	planned := planOutput(console.Out, c.Yes)
	r := &retirement{sheet: newSheet(planned, "", "machine", "site", "end")}
	if err := c.plan(ctx, archive, at, r); err != nil {
		return err
	}
	r.unchanged.write(console.Out)
	r.omitted.write(console.Out)
	if len(r.ends) == 0 {
		if len(r.omitted) == 0 {
			fmt.Fprintln(console.Out, "Nothing to retire: each selected machine is retired already, or has a source that is not silent.")
		}
		return r.omitted.err()
	}
	if err := r.sheet.flush(); err != nil {
		return err
	}
	if err := c.confirmed("Readings after an end are refused, even if they were taken and come late. " +
		"A machine whose agent or relay still runs begins a new term."); err != nil {
		return err
	}
	version, err := archive.Declare(ctx, client.Declaration{Machines: slices.Concat(r.ends, r.terms)})
	if err != nil {
		return err
	}
	what := plural(len(r.ends), "machine")
	if c.Metric != "" {
		what = printable(c.Metric) + " of " + what
	}
	if err := planned.done("\nRetired %s in version %d of the inventory.\n", what, version); err != nil {
		return err
	}
	if len(r.terms) > 0 {
		fmt.Fprintf(console.Out, "The series of %s take over in a new term. Their streams end only then, and a silence before that stays unknown.\n",
			plural(len(r.terms), "machine"))
	} else if c.At != "last" {
		fmt.Fprintln(console.Out, "A silence before the end stays unknown. If nothing was taken in it, say so with lacuna machines close.")
	}
	if len(r.marks) > 0 {
		result, err := archive.Write(ctx, &client.Write{Marks: r.marks})
		if err == nil {
			err = result.Err()
		}
		if err != nil {
			return fmt.Errorf("the silence in earlier terms is still unknown; see lacuna machines close: %w", err)
		}
	}
	return cmp.Or(c.retireCarried(ctx, console, archive, r), r.omitted.err())
}

// retireCarried ends the stream in the terms that have begun since the plan was made, and have carried it over.
func (c *machinesRetireCmd) retireCarried(ctx context.Context, console *Console, archive *client.Client, r *retirement) error {
	if c.Metric == "" {
		return nil
	}
	terms, err := allTerms(ctx, archive, r.ends)
	if err != nil {
		return err
	}
	for _, ended := range r.ends {
		all := terms[ended.Name]
		if len(all) == 0 {
			continue
		}
		latest := all[len(all)-1]
		if stream, has := latest.Streams[c.Metric]; has && stream.End == nil && latest.Term > ended.Term {
			again := machinesRetireCmd{At: fmt.Sprint(*latest.Since), Metric: c.Metric, Connection: c.Connection}
			again.Names, again.Yes = []string{ended.Name}, true
			err = errors.Join(err, again.Run(ctx, console))
		}
	}
	return err
}

func (c *machinesRetireCmd) plan(ctx context.Context, archive *client.Client, at int64, r *retirement) error {
	selected, _, err := c.choose(ctx, archive)
	if err != nil {
		return err
	}
	terms, err := allTerms(ctx, archive, selected)
	if err != nil {
		return err
	}
	asked := time.Now()
	times, err := archiveTimes(ctx, archive)
	if err != nil {
		return err
	}
	isSilent, lastHeard := map[[2]string]bool{}, map[string]int64{}
	needSilence := c.SilentFor != 0 || c.At == "last"
	if needSilence || slices.ContainsFunc(selected, func(m client.Machine) bool { return endOfAdditions(&m) > at }) {
		silent, err := findSilent(ctx, archive, selected, terms, c.Metric, times, c.SilentFor)
		if err != nil {
			return err
		}
		for _, s := range silent {
			isSilent[[2]string{s.Machine, s.Metric}] = true
			lastHeard[s.Machine] = max(lastHeard[s.Machine], s.Since)
		}
	}
	soon := times.Now + time.Since(asked).Milliseconds() + int64(nextTermSoon)
	for _, m := range latestTerms(selected) {
		running, heard, end := 0, false, at
		for metric, stream := range m.Streams {
			if isChosen(c.Metric, metric, stream) && (stream.End == nil || c.Metric == "" && isExpected(stream, times.Now)) {
				running, heard = running+1, heard || !isSilent[[2]string{m.Name, metric}]
			}
		}
		if c.At == "last" {
			end = lastHeard[m.Name]
		}
		unchanged := func(why string) {
			if len(c.Names) > 0 {
				r.unchanged.add(m.Name, "%s", why)
			}
		}
		began := earliestEnd(&m)
		ends := max(end, began)
		if c.Metric == "" && !heard && lastHeard[m.Name] <= ends {
			ends = max(ends, endOfAdditions(&m))
		}
		switch outlasting := lastToEnd(&m, ends); {
		case m.End != nil && *m.End <= times.Now:
			unchanged("it is retired already")
		case running == 0 && (needSilence || c.Metric != ""):
			unchanged("it has no such stream that runs")
		case needSilence && heard:
			unchanged("it has a source that is not silent")
		case m.End != nil && *m.End == end:
			unchanged("it has that end already")
		case m.End != nil:
			r.omitted.add(m.Name, "its present term is to end at %s, and an end cannot move", clock(*m.End))
		case m.Since != nil && *m.Since > max(end, times.Now):
			r.omitted.add(m.Name, "its next term is planned for %s, so it cannot end before that", clock(*m.Since))
		case c.At != "last" && end < began && livedBefore(&m, began):
			r.omitted.add(m.Name, "it cannot end before %s; retire it there, and use lacuna machines close for the time before", clock(began))
		case c.Metric == "" && outlasting != "":
			r.omitted.add(m.Name, "it cannot end before its stream %s, at %s", printable(outlasting), clock(*m.Streams[outlasting].End))
		case isLeftOut(&m, c.Metric):
			r.handOver(&m, c.Metric, max(end, began+1, soon))
		default:
			r.add(terms[m.Name], c.Metric, end, ends, times.HorizonOf)
		}
	}
	return nil
}

// endOfAdditions returns that of a term's last, or zero. A copy has ended them with its range, not knowing of a death.
func endOfAdditions(m *client.Machine) (end int64) {
	for name, s := range m.Streams {
		if wire.AddedTo(name) != "" && s.End != nil {
			end = max(end, *s.End)
		}
	}
	return end
}

// earliestEnd returns the first time at which a term may end.
func earliestEnd(m *client.Machine) int64 {
	began := *cmp.Or(m.Since, m.Start, new(int64))
	for _, stream := range m.Streams {
		began = min(began, *cmp.Or(stream.Waiting, &began))
	}
	return began
}

// lastToEnd returns the metric with the latest end of its own, if that rules out an end of the term at some time.
func lastToEnd(m *client.Machine, at int64) (last string) {
	standing := (&wire.CorrectionList{Corrections: m.Corrections}).Standing()
	for metric, s := range m.Streams {
		if wire.IsReplacement(metric) && !slices.ContainsFunc(standing, func(c client.Correction) bool { return c.By == metric }) {
			continue
		}
		if s.End != nil && isExpected(s, max(at, *s.Start)) && (last == "" || *s.End > *m.Streams[last].End) {
			last = metric
		}
	}
	return last
}

// livedBefore reports whether a machine counts at any time before its term's earliest end.
func livedBefore(m *client.Machine, began int64) bool {
	for _, stream := range m.Streams {
		if *cmp.Or(stream.History, &began) < began {
			return true
		}
	}
	return m.Term > 1
}

// add ends a machine's last term, or one metric of it. Where it died before that end, it was off in between.
func (r *retirement) add(terms []client.Machine, metric string, died, end int64, horizonOf func(metric string) int64) {
	m := terms[len(terms)-1]
	entry := client.Machine{Name: m.Name, Term: m.Term, End: &end}
	if metric != "" {
		entry.End, entry.Streams = nil, map[string]client.Stream{metric: {End: &end}}
	}
	r.ends = append(r.ends, entry)
	r.sheet.row(r.sheet.text(m.Name), r.sheet.text(m.Site), clock(died))
	for _, term := range terms {
		for name, stream := range term.Streams {
			period, began := int64(stream.Period), max(*cmp.Or(stream.History, stream.Start), term.SinceOf(stream))
			from, through := model.Ceil(max(died, began, horizonOf(name)), period), model.Ceil(min(end, endOf(&term, stream)), period)
			last, runs := m.Streams[name]
			isOpen := runs && last.End == nil || wire.AddedTo(name) != "" && through-from > int64(stream.Hold)
			if isOpen && wire.Covers(metric, name) && from < through {
				r.marks = append(r.marks, client.Mark{Machine: m.Name, Metric: name, Epoch: from, Through: through, Belief: wire.AnyHold})
			}
		}
	}
}

// isLeftOut tells whether a target of a term leaves a metric to its stream.
func isLeftOut(m *client.Machine, metric string) bool {
	for _, s := range m.Streams {
		if s.Target != nil && slices.Contains(s.Target.LeftOut, metric) {
			return true
		}
	}
	return false
}

// handOver ends such a stream at the first seam from some time on, and begins the term in which the targets answer.
func (r *retirement) handOver(m *client.Machine, metric string, from int64) {
	common := int64(1)
	for name, s := range m.Streams {
		if s.Target != nil || name == metric {
			common = model.CommonMultiple(common, int64(s.Period))
		}
	}
	seam := model.Ceil(from, common)
	r.ends = append(r.ends, client.Machine{Name: m.Name, Term: m.Term, Streams: map[string]client.Stream{metric: {End: &seam}}})
	r.terms = append(r.terms, client.Machine{Name: m.Name, Term: m.Term + 1, Since: &seam})
	r.sheet.row(r.sheet.text(m.Name), r.sheet.text(m.Site), clock(seam))
}
