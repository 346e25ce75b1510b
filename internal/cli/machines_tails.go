package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A source sees no fact of another term, so a seam cuts a silence, or a gap, into a tail on each side. This file joins
// those again.

// termTail is a tail of one term.
type termTail struct {
	client.Tail
	term *client.Machine
}

// tailFinder looks up the tails of one metric, for some machines.
type tailFinder struct {
	archive *client.Client
	metric  string
	match   string
	terms   map[string][]client.Machine
	horizon int64
	asked   map[model.Span]map[string][]termTail
}

func newTailFinder(archive *client.Client, metric string, names []string, terms map[string][]client.Machine, horizon int64) *tailFinder {
	return &tailFinder{archive, metric, client.MatchMachines(names...), terms, horizon, map[model.Span]map[string][]termTail{}}
}

// silentSince returns from when nothing is known of a machine's source, or [model.Forever] if something is of the present
// or later. It looks no further back than a seam in days that a restore left forgotten.
func (f *tailFinder) silentSince(ctx context.Context, machine string, now int64) (int64, error) {
	found, err := f.in(ctx, machine, model.Span{From: now, To: now + 1})
	i := slices.IndexFunc(found, func(t termTail) bool { return t.To == 0 || t.To >= endOf(t.term, t.term.Streams[f.metric]) })
	if err != nil || i < 0 {
		return model.Forever, err
	}
	tails, err := f.joined(ctx, found[i])
	if client.HasCode(err, client.CodeExpired) {
		return found[i].From, nil
	} else if err != nil {
		return 0, err
	}
	return tails[0].From, nil
}

// in returns a machine's tails that touch a span, in order. Retracted time is none.
func (f *tailFinder) in(ctx context.Context, machine string, span model.Span) ([]termTail, error) {
	if span.From = max(span.From, f.horizon); span.Empty() || f.asked[span] != nil {
		return f.asked[span][machine], nil
	}
	f.asked[span] = map[string][]termTail{}
	answer, err := askHoles(client.AsStored(ctx), f.archive, client.Selection{Metric: f.metric, From: span.From, To: span.To, Match: f.match})
	if client.HasCode(err, client.CodeNoMatch) { // only a term at a site that the token cannot read has the metric
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, r := range answer.Sources {
		terms := f.terms[r.Machine]
		i := slices.IndexFunc(terms, func(m client.Machine) bool { return m.Term == max(r.Term, 1) })
		for _, t := range r.Tails {
			if i >= 0 && !t.Retracted() && terms[i].Streams[f.metric].Period > 0 {
				f.asked[span][r.Machine] = append(f.asked[span][r.Machine], termTail{t, &terms[i]})
			}
		}
	}
	return f.asked[span][machine], nil
}

func (f *tailFinder) period(m *client.Machine) int64 { return int64(m.Streams[f.metric].Period) }

// neighbour returns the term before or after one, if the metric goes on from the one to the other, and their seam.
func (f *tailFinder) neighbour(m *client.Machine, direction int) (_ *client.Machine, seam int64) {
	terms := f.terms[m.Name]
	i := m.Term - terms[0].Term + direction
	if i < 0 || i >= len(terms) || terms[i].Term != m.Term+direction || f.period(&terms[i]) == 0 {
		return nil, 0
	}
	earlier, later := m, &terms[i]
	if direction < 0 {
		earlier, later = later, earlier
	}
	seam = model.Ceil(*later.Since, f.period(later))
	if model.Ceil(endOf(earlier, earlier.Streams[f.metric]), f.period(earlier)) != seam {
		return nil, 0
	}
	return &terms[i], seam
}

// joined returns a tail with those that it meets at seams, in order.
func (f *tailFinder) joined(ctx context.Context, t termTail) ([]termTail, error) {
	tails := []termTail{t}
	for _, direction := range []int{-1, 1} {
		for edge := t; ; {
			next, seam := f.neighbour(edge.term, direction)
			if next == nil || direction < 0 && edge.From != seam || direction > 0 && edge.To != seam {
				break
			}
			at := seam + int64(min(direction, 0))
			found, err := f.in(ctx, next.Name, model.Span{From: at, To: at + 1})
			if err != nil {
				return nil, err
			}
			i := slices.IndexFunc(found, func(t termTail) bool { return t.term == next })
			if i < 0 {
				break
			}
			edge, tails = found[i], append(tails, found[i])
		}
	}
	slices.SortFunc(tails, func(a, b termTail) int { return cmp.Compare(a.From, b.From) })
	return tails, nil
}

// sequel is what follows some joined tails.
type sequel int

const (
	// nothingYet leaves the producer free to carry on its epoch and count.
	nothingYet sequel = iota
	// anotherEpoch is also the stream's end.
	anotherEpoch
	// nextNumber shows that nothing was taken in the tails.
	nextNumber
	// laterNumber shows, or allows, that readings were taken in them. They are a gap.
	laterNumber
)

func (f *tailFinder) sequelOf(ctx context.Context, tails []termTail) (sequel, error) {
	first, last := tails[0], tails[len(tails)-1]
	if last.To == 0 {
		return nothingYet, nil
	}
	after, seam := f.neighbour(last.term, 1)
	if after == nil || last.To != seam {
		after = last.term
		before, seam := f.neighbour(last.term, -1)
		if before == nil || last.From != seam || last.To >= endOf(after, after.Streams[f.metric]) {
			return anotherEpoch, nil
		}
	}
	next, err := f.archive.Readings(client.AsStored(ctx), client.Selection{
		Metric: f.metric, Match: client.MatchMachines(after.Name), From: last.To, To: last.To + f.period(after),
	})
	if err != nil {
		return 0, err
	}
	for _, source := range next.Sources {
		for _, run := range source.Runs {
			switch {
			case run.Epoch >= last.To:
				return anotherEpoch, nil
			case run.Epoch == first.Epoch && run.Seq == first.Seq+1:
				return nextNumber, nil
			default:
				return laterNumber, nil
			}
		}
	}
	if after == last.term && last.Epoch < last.From { // they end at a mark, whose count is not listed
		return laterNumber, nil
	}
	return anotherEpoch, nil
}
