package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// What is saved never changes. So a replacement goes into a stream of its own, which counts nowhere at first. Once it is
// whole, one void puts it in place of the metric on all its machines. See journal/voids.md.

// listVoids learns the standing voids of the metric, by machine, in the order in which they were made.
func (j *job) listVoids(ctx context.Context) error {
	list, err := j.archive.Corrections(ctx, fmt.Sprintf("{site=%q}", j.Site), "")
	if err != nil {
		return err
	}
	j.voids, j.reversed = map[string][]client.Correction{}, map[string]bool{}
	for _, c := range list.Corrections {
		j.reversed[c.By] = true
	}
	for _, c := range list.Standing() {
		delete(j.reversed, c.By)
		if c.Metric == "" || c.Metric == j.Metric {
			j.voids[c.Machine] = append(j.voids[c.Machine], c)
		}
	}
	return nil
}

// nameReplacement names the stream by all that shapes it, so that a second run finishes the first.
func (j *job) nameReplacement(ctx context.Context) error {
	if !j.Replace {
		return nil
	}
	lo, hi := cmp.Or(j.Min, new(client.Float(math.Inf(-1)))), cmp.Or(j.Max, new(client.Float(math.Inf(1))))
	sum := xxh3.HashString(fmt.Sprintln(j.Metric, *lo, *hi, j.Interval, j.Resolution, j.OnConflict, j.Through))
	var b []byte
	for _, s := range j.sources {
		hash := xxh3.NewSeed(xxh3.HashString(s.machine))
		_, err := j.distinct(ctx, s, func(int64) {}, func(r row) error {
			b = binary.LittleEndian.AppendUint64(binary.AppendVarint(b[:0], r.time), math.Float64bits(r.value))
			_, err := hash.Write(b)
			return err
		})
		if err != nil {
			return err
		}
		sum += hash.Sum64()
	}
	for ; j.replacement == "" || j.reversed[j.replacement]; sum++ { // terms may have begun within a reversed one
		j.replacement = fmt.Sprintf("%s%016x", wire.ReplacementPrefix, sum)
	}
	return nil
}

// streamFor returns the one to which the rows of a machine with some terms go.
func (j *job) streamFor(machine string, terms []client.Machine) string {
	has := func(m client.Machine) bool { return m.Streams[j.Metric].Period != 0 }
	if j.Replace && (len(j.voids[machine]) > 0 || slices.ContainsFunc(terms, has)) {
		return j.replacement
	}
	return j.Metric
}

func (s *source) replaces() bool { return wire.IsReplacement(s.metric) }

// fitSlots has a replacement cover whole slots of what it replaces. Its void hides those, and what it left of them would
// pass for time in which nothing was due. It takes that period if the rows fit it. Otherwise the rest of those slots is a tail.
func (j *job) fitSlots(s *source, terms []client.Machine) {
	for _, term := range terms {
		for name, stream := range term.Streams {
			counts := name == j.Metric || slices.ContainsFunc(j.voids[s.machine], func(c client.Correction) bool { return c.By == name })
			life := model.Span{From: *cmp.Or(stream.Waiting, stream.History, stream.Start, term.Start), To: *cmp.Or(stream.End, term.End, new(int64(model.MaxTime)))}
			if name == j.Metric { // it will reach back to the first row
				life.From = listings.TimeOf(&term).From
			}
			if period := int64(stream.Period); counts && !life.Whole(period).Intersect(model.Span{From: s.first, To: s.last + s.interval}).Empty() {
				s.grid = commonMultiple(s.grid, period)
			}
		}
	}
	if j.Resolution == 0 && s.period < s.grid && s.grid <= s.shortest {
		s.period = s.grid
	}
	s.grid = commonMultiple(s.grid, s.period)
}

// spareOtherSites keeps a replacement out of the slots that its term shares with one at another site. A void would hide all of such a slot.
func (j *job) spareOtherSites(s *source, term client.Machine) {
	own := listings.TimeOf(&term)
	for _, other := range j.terms[s.machine] {
		switch span := listings.TimeOf(&other); {
		case other.Site == term.Site:
		case other.Term < term.Term && model.Ceil(span.To, s.grid) > s.seam:
			s.seam = model.Ceil(own.From, s.grid)
		case other.Term > term.Term && span.From < model.Ceil(own.To, s.grid):
			s.end = min(s.end, model.Floor(own.To, s.grid))
		}
	}
}

func commonDivisor(a, b int64) int64 {
	return new(big.Int).GCD(nil, nil, big.NewInt(a), big.NewInt(b)).Int64()
}

func commonMultiple(a, b int64) int64 { return a / commonDivisor(a, b) * b }

// replacesTo returns a replacement's end. It takes no slot for the sake of its last row's hold alone.
func (s *source) replacesTo() int64 {
	return max(model.Floor(s.reach, s.grid), model.Ceil(s.last+1, s.grid))
}

// noteVoided counts the rows that would not count.
func (j *job) noteVoided(s *source, rows []row) {
	if s.replaces() {
		return
	}
	for _, void := range j.voids[s.machine] {
		for _, r := range withoutBlanks(within(rows, model.Span{From: void.From, To: void.To}.Whole(s.period))) {
			s.voided.add(func() string {
				return fmt.Sprintf("%s, %s at %s: correction %s (%s)", j.place(r), s.machine, formatTime(r.time), void.ID, void.Reason)
			})
		}
	}
}

// shareReaches gives all the terms of a machine that of its last rows.
func (j *job) shareReaches() {
	reaches := map[string]int64{}
	for _, s := range j.sources {
		reaches[s.machine] = max(reaches[s.machine], s.reach)
	}
	for _, s := range j.sources {
		s.reach = reaches[s.machine]
	}
}

// replace voids the time of each replacement in its favour, unless the latest void of that time does so already.
func (j *job) replace(ctx context.Context) error {
	var entries []client.Correction
	id := wire.NewCorrectionID()
	for _, s := range j.sources {
		span := model.Span{From: max(s.start, s.seam), To: min(s.end, s.replacesTo())}
		if !s.replaces() || span.Empty() {
			continue
		}
		var latest client.Correction
		for _, void := range j.voids[s.machine] {
			if void.From < span.To && span.From < void.To {
				latest = void
			}
		}
		if latest.By == s.metric && latest.From <= span.From && span.To <= latest.To {
			j.correction = latest.ID
			continue
		}
		entries = append(entries, client.Correction{
			ID: id, Kind: wire.Voided, Machine: s.machine, Metric: j.Metric, From: span.From, To: span.To, Reason: j.Reason, By: s.metric,
		})
	}
	if len(entries) == 0 {
		return nil
	}
	slices.SortStableFunc(entries, func(a, b client.Correction) int { return cmp.Compare(a.Machine, b.Machine) })
	j.correction = id
	_, err := j.archive.Declare(ctx, wire.Correcting(entries))
	return err
}
