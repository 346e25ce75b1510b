package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// chunkRows is how many of a machine's rows are placed at a time.
	chunkRows = 1 << 18
	// A write is sent once it has this many readings, or this many facts.
	writeReadings = 1 << 17
	writeFacts    = 1 << 14
)

// neighbourhood is how many usual intervals of stored readings, on each side of the rows, are read
// to see the pace there.
const neighbourhood = 16

// check places every row without writing, to find those that the archive could not take.
func (j *job) check(ctx context.Context) error {
	err := j.stage(ctx, "checking", func(ctx context.Context, s *source, advance func(int64)) error {
		s.nothingNew = true
		s.holdNeeded, s.fastest = cadence.Hold(s.interval), s.interval
		err := j.chunks(ctx, s, advance, func(c *chunk) error {
			j.noteVoided(s, c.rows[c.from:c.to])
			view := &client.SourceReadings{}
			if s.stream != nil {
				var err error
				if view, err = j.fetch(ctx, s, c); err != nil {
					return err
				}
				s.knownPace = cmp.Or(s.knownPace, storedPace(view))
			}
			// The declaration will turn all that lies before the start into a tail.
			if to := min(s.start, s.end); s.seam < to {
				view.Tails = append([]client.Tail{{From: s.seam, To: to}}, view.Tails...)
			}
			if facts := j.placeChunk(s, c, view); len(facts.Runs)+len(facts.Marks) > 0 {
				s.nothingNew = false
			}
			return nil
		})
		if err != nil {
			return err
		}
		return j.chooseHold(ctx, s)
	})
	if err != nil {
		return err
	}
	// No source lives then that could be made unknown, so totals would be complete without these rows.
	afterEnd := j.complain(func(s *source) *complaints { return &s.afterEnd }, "rows lie after the end of their machine or stream",
		"if it still ran, bring it back with lacuna machines change --revive; if not, take these rows out of the files")
	voided := j.complain(func(s *source) *complaints { return &s.voided }, "rows lie in voided time",
		"to put them in place of what was voided, add --replace; to end the void, see lacuna corrections reverse")
	if err := cmp.Or(afterEnd, voided); err != nil && len(j.input.open) == 0 {
		return err
	}
	for _, question := range []error{j.confirmExpired(), j.confirmMetric(), j.confirmPace()} {
		_ = j.input.open.add(question)
	}
	if j.OnConflict == KeepFirst || j.OnConflict == Skip {
		return nil
	}
	hidden := func(s *source) *complaints { return &s.hidden }
	err = j.complain(hidden, "the archive has silences of these rows as complete",
		"if readings were due then, make that time unknown for good with --on-conflict skip\n"+
			"if none were, correct --period, or leave the time as it is with --on-conflict first")
	misfits := func(s *source) *complaints { return &s.misfits }
	return errors.Join(err, j.complain(misfits, "rows do not fit what the archive holds",
		"what is saved never changes: "+
			"load these under another machine or metric, or leave them out with --on-conflict first or skip\n"+
			"where the archive had no reading, the time of a row that is left out then becomes unknown for good\n"+
			"if the archive's readings are the wrong ones, put these in their place with --replace"))
}

// write places every row again, and sends the facts.
func (j *job) write(ctx context.Context) error {
	advance := j.Progress("writing", j.rows.total)
	return j.inParallel(ctx, func(ctx context.Context, queue <-chan *source) error {
		out := &sender{archive: j.archive}
		for s := range queue {
			if s.nothingNew {
				continue
			}
			s.saved, s.known, s.silences, s.outlasted, s.crowdedOut, s.misfits = 0, 0, 0, 0, 0, complaints{}
			s.regular = 0
			declared := s.retracted
			s.retracted = nil
			err := j.chunks(ctx, s, advance, func(c *chunk) error {
				view := &client.SourceReadings{Report: client.Report{Tails: []client.Tail{{From: max(s.start, s.seam)}}}}
				if s.stream != nil || c.from > 0 {
					err := out.flush(ctx)
					if err == nil {
						view, err = j.fetch(ctx, s, c)
					}
					if err != nil {
						return err
					}
				}
				return out.add(ctx, j.placeChunk(s, c, view))
			})
			if s.retracted = declared; err != nil {
				return err
			}
		}
		return out.flush(ctx)
	})
}

// chunk is consecutive rows of a source. Each that is not blank has a slot of its own.
type chunk struct {
	// rows[from:to] are to be placed. The others belong to the chunks or terms before and after, and
	// only show the pace.
	rows     []row
	from, to int
	// isFirst is set in the first chunk of a term, which also accounts for the time since the seam.
	isFirst bool
}

func (j *job) chunks(ctx context.Context, s *source, advance func(int64), visit func(*chunk) error) error {
	c := chunk{rows: make([]row, 0, min(s.count, chunkRows+cadence.Context)), isFirst: true}
	var last row
	var later []row
	end := min(s.end, *cmp.Or(s.metricEnd, &s.end))
	_, err := j.distinct(ctx, s, advance, func(r row) error {
		switch {
		case r.time < s.own.From:
			c.rows = append(c.rows[max(len(c.rows)-cadence.Context, 0):], r)
			c.from = len(c.rows)
			return nil
		case r.time >= s.own.To:
			if len(later) < cadence.Context {
				later = append(later, r)
			}
			return nil
		case r.blank() && (r.time < s.seam || r.time >= end):
			return nil
		case r.time < s.seam && !j.hasTermIn(s.machine, s.slot(r.time)):
			s.afterEnd.add(func() string {
				return fmt.Sprintf("%s, %s at %s: it has no term then", j.place(r), s.machine, formatTime(r.time))
			})
			return nil
		case r.time < s.seam:
			j.misfit(s, r, func() string { return "the machine came to this site at " + formatTime(s.seam) })
			return nil
		case r.time >= end:
			s.afterEnd.add(func() string {
				return fmt.Sprintf("%s, %s at %s: retired at %s", j.place(r), s.machine, formatTime(r.time), formatTime(end))
			})
			return nil
		case !r.blank() && last.time != 0 && r.time/s.period == last.time/s.period:
			j.misfit(s, r, func() string {
				return fmt.Sprintf("it shares a slot of %v, the declared period, with %s "+
					"(a source's first import can declare a finer one with --resolution)", client.Duration(s.period), j.place(last))
			})
			c.rows = append(c.rows, row{r.time, math.Float64frombits(crowded), r.origin})
			return nil
		case !r.blank():
			last = r
		}
		c.rows, s.hasRows = append(c.rows, r), true
		// A chunk ends before a reading, so that no step or slot is shared between two.
		if c.to = len(c.rows) - cadence.Context; c.to < chunkRows || c.rows[c.to].blank() {
			return nil
		}
		err := visit(&c)
		c.rows, c.from, c.isFirst = c.rows[:copy(c.rows, c.rows[c.to-cadence.Context:])], cadence.Context, false
		return err
	})
	if c.to = len(c.rows); err != nil || c.to == c.from {
		return err
	}
	c.rows = append(c.rows, later...)
	return visit(&c)
}

func (j *job) hasTermIn(machine string, span model.Span) bool {
	return slices.ContainsFunc(j.terms[machine], func(m client.Machine) bool { return !listings.TimeOf(&m).Intersect(span).Empty() })
}

// fetch returns what the archive holds of a source in and around a chunk.
func (j *job) fetch(ctx context.Context, s *source, c *chunk) (*client.SourceReadings, error) {
	margin := neighbourhood * max(s.interval, s.hold, s.period)
	held, err := j.archive.Readings(ctx, client.Selection{
		Metric: s.metric, Match: fmt.Sprintf("{machine=%q}", s.machine),
		From: max(c.rows[0].time-margin, j.horizonOf(s.metric)), To: c.rows[len(c.rows)-1].time + margin,
	})
	if err != nil {
		return nil, fmt.Errorf("reading what the archive holds of %s: %w", s.machine, err)
	}
	for i := range held.Sources {
		if max(held.Sources[i].Term, 1) == max(s.term, 1) {
			held.Sources[i].Tails = slices.DeleteFunc(held.Sources[i].Tails, client.Tail.Retracted) // they take no rows
			return &held.Sources[i], nil
		}
	}
	return nil, fmt.Errorf("the archive's answer lacks term %d of machine %s", max(s.term, 1), s.machine)
}

// sender gathers facts into writes of a good size.
type sender struct {
	archive  *client.Client
	write    client.Write
	readings int
}

func (s *sender) add(ctx context.Context, facts *client.Write) error {
	// Runs go first. A mark alone would turn a tail into a gap, which may count more than the tail did.
	for _, run := range facts.Runs {
		s.write.Runs = append(s.write.Runs, run)
		s.readings += len(run.Values)
		if err := s.flushIfFull(ctx); err != nil {
			return err
		}
	}
	for _, mark := range facts.Marks {
		s.write.Marks = append(s.write.Marks, mark)
		if err := s.flushIfFull(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) flushIfFull(ctx context.Context) error {
	if s.readings < writeReadings && len(s.write.Runs)+len(s.write.Marks) < writeFacts {
		return nil
	}
	return s.flush(ctx)
}

func (s *sender) flush(ctx context.Context) error {
	if len(s.write.Runs)+len(s.write.Marks) == 0 {
		return nil
	}
	result, err := s.archive.Write(ctx, &s.write)
	// Backlog may be told to wait for longer than the client's patience.
	for client.HasCode(err, client.CodeOverloaded) && ctx.Err() == nil {
		result, err = s.archive.Write(ctx, &s.write)
	}
	s.write, s.readings = client.Write{}, 0
	if err != nil {
		return err
	}
	// A pause between two rows may reach over a void.
	result.Refused = slices.DeleteFunc(result.Refused, func(r client.Refusal) bool { return r.Mark != nil && r.Code == client.CodeVoided })
	return result.Err()
}
