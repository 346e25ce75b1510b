package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// objectBytes closes an object of readings.
const objectBytes = 8 << 20

// within returns the parts of some ordered spans that lie in a window.
func within(spans []model.Span, window model.Span) (parts []model.Span) {
	first := sort.Search(len(spans), func(i int) bool { return spans[i].To > window.From })
	for i := first; i < len(spans) && spans[i].From < window.To; i++ {
		parts = append(parts, spans[i].Intersect(window))
	}
	return parts
}

// runsWithin returns the readings of some runs that lie in some ordered spans, and their number.
func runsWithin(runs []client.StoredRun, spans []model.Span) (parts []client.StoredRun, readings int64) {
	for _, run := range runs {
		for _, span := range within(spans, model.Span{From: run.Times[0], To: run.Times[len(run.Times)-1] + 1}) {
			i, _ := slices.BinarySearch(run.Times, span.From)
			j, _ := slices.BinarySearch(run.Times, span.To)
			part := client.StoredRun{Epoch: run.Epoch, Seq: run.Seq + int64(i), Times: run.Times[i:j]}
			if run.Scrapes != nil {
				part.Scrapes = run.Scrapes[i:j]
			} else {
				part.Values = run.Values[i:j]
			}
			if i < j {
				parts, readings = append(parts, part), readings+int64(j-i)
			}
		}
	}
	return parts, readings
}

// fetch copies the wanted readings, and returns their objects in the order of days.
func (u *update) fetch(ctx context.Context, changes []*change) ([]dayRef, error) {
	var touched []model.Span
	for _, c := range changes {
		for _, span := range c.wanted {
			touched = append(touched, span.Whole(model.Day))
		}
		touched = model.Union(touched, len(touched))
	}
	var days []int64
	for _, span := range touched {
		for day := span.From; day < span.To; day += model.Day {
			days = append(days, day)
		}
	}
	written, fetched := make([][]dayRef, len(days)), make([]atomic.Int64, len(changes))
	lacksSome := func() bool {
		for i, c := range changes {
			if len(c.wanted) > 0 && fetched[i].Load() != c.expected {
				return true
			}
		}
		return false
	}
	// The last day comes first, since a source may have paused for decades before its first reading.
	err := inParallel(ctx, len(days), func(ctx context.Context, back int) error {
		i := len(days) - 1 - back
		if !lacksSome() {
			return nil
		}
		u.turns <- struct{}{}
		defer func() { <-u.turns }()
		d := dayWriter{update: u, next: dayRef{Day: days[i]}}
		err := d.copyDay(ctx, changes, fetched)
		written[i] = d.written
		return err
	})
	for i, c := range changes {
		if got := fetched[i].Load(); err == nil && c.expected >= 0 && got != c.expected {
			err = fmt.Errorf("%w: it gave %d new readings of %s of %s, and their holes say %d", errChanged, got, u.old.Metric, c.Machine, c.expected)
		}
	}
	return slices.Concat(written...), err
}

// dayWriter writes the objects of one day.
type dayWriter struct {
	*update
	records []byte
	next    dayRef
	written []dayRef
}

// gain is what is wanted of a source in one day.
type gain struct {
	*change
	spans    []model.Span
	record   []byte // nil until it has been read
	readings int64
	fetched  *atomic.Int64
}

func (d *dayWriter) copyDay(ctx context.Context, changes []*change, fetched []atomic.Int64) error {
	var gains []*gain
	var machines []string
	for i, c := range changes {
		if spans := within(c.wanted, model.Span{From: d.next.Day, To: d.next.Day + model.Day}); len(spans) > 0 {
			gains, machines = append(gains, &gain{change: c, spans: spans, fetched: &fetched[i]}), append(machines, c.Machine)
		}
	}
	left := gains
	for batch := range batches(slices.Compact(machines)) {
		n := sort.Search(len(left), func(i int) bool { return left[i].Machine > batch[len(batch)-1] })
		if err := d.copyReadings(ctx, batch, left[:n]); err != nil {
			return err
		}
		left = left[n:]
	}
	if err := d.closeObject(ctx); err != nil {
		return err
	}
	d.next.Scrapes = true
	for _, g := range gains {
		if g.readings > 0 && d.listed[d.old.nameOf(&g.Outline)].target != nil {
			if err := d.copyScrapes(ctx, g); err != nil {
				return err
			}
		}
	}
	return d.closeObject(ctx)
}

// stream leaves the expiry of a day to the next pass.
func (u *update) stream(ctx context.Context, s client.Selection, each func(*client.SourceReadings) error) (*client.Readings, error) {
	totals, err := u.client.StreamBackupReadings(ctx, s, each)
	return totals, asChange(err)
}

func (d *dayWriter) copyReadings(ctx context.Context, machines []string, gains []*gain) error {
	s := client.Selection{Metric: d.old.Metric, Match: client.MatchMachines(machines...), From: model.Forever}
	byTerm := map[termName]*gain{}
	for _, g := range gains {
		s.From, s.To = min(s.From, g.spans[0].From), max(s.To, g.spans[len(g.spans)-1].To)
		byTerm[termName{g.Machine, g.Term}] = g
	}
	err := persist(ctx, d.client, &s, func() error {
		_, err := d.stream(ctx, s, func(source *client.SourceReadings) error {
			if g := byTerm[termName{source.Machine, termOf(source)}]; g != nil {
				var bare client.SourceReadings
				bare.Runs, g.readings = runsWithin(source.Runs, g.spans)
				g.record = client.AppendSourceReadings(nil, &bare)
			}
			return nil
		})
		return err
	})
	for _, g := range gains {
		switch {
		case err != nil:
			return err
		case g.record == nil:
			return fmt.Errorf("%w: it did not give the readings of %s of %s", errChanged, s.Metric, g.Machine)
		case g.readings > 0:
			g.fetched.Add(g.readings)
			d.next.Readings += g.readings
			err = d.add(ctx, g.ID, g.record)
		}
		g.record = nil
	}
	return err
}

func (d *dayWriter) copyScrapes(ctx context.Context, g *gain) error {
	scrapes, err := readScrapes(ctx, d.client, d.stream, d.old.nameOf(&g.Outline), g.spans, func(frame []byte) error {
		return d.add(ctx, g.ID, frame)
	})
	if err == nil && scrapes != g.readings {
		return fmt.Errorf("%w: it gave %d of the %d new scrapes of %s of %s", errChanged, scrapes, g.readings, d.old.Metric, g.Machine)
	}
	return err
}

func (d *dayWriter) add(ctx context.Context, id uint64, record []byte) error {
	d.records = codec.AppendSized(binary.AppendUvarint(d.records, id), record)
	if len(d.records) < objectBytes {
		return nil
	}
	return d.closeObject(ctx)
}

func (d *dayWriter) closeObject(ctx context.Context) (err error) {
	if len(d.records) == 0 {
		return nil
	}
	d.next.ref, err = d.putRecords(ctx, monthFolder(model.Floor(d.next.Day, monthLength)), d.records)
	d.written, d.records = append(d.written, d.next), d.records[:0]
	d.next.Readings = 0
	return err
}

// record is one of an object of readings.
type record struct {
	id    uint64
	bytes []byte
}

func (s Shelf) getRecords(ctx context.Context, r ref) (records []record, _ error) {
	packed, err := s.get(ctx, r)
	if err != nil {
		return nil, err
	}
	contents, err := unpack(packed)
	in := codec.Reader{B: contents}
	for len(in.B) > 0 {
		records = append(records, record{in.Uvarint(), in.Sized()})
	}
	return records, cmp.Or(err, in.Err())
}

// decodeRuns passes on the readings of some records of one source, even if there are none.
func decodeRuns(records [][]byte, each func([]client.StoredRun) error) error {
	// An empty record makes the decoder pass on a source without readings too.
	stream := client.AppendReadingsEnd(client.AppendSourceReadings(slices.Concat(records...), new(client.SourceReadings)), new(client.Readings))
	_, err := client.DecodeReadings(bytes.NewReader(stream), func(s *client.SourceReadings) error { return each(s.Runs) })
	return err
}

// readRuns passes on the readings of an object, source by source.
func (s Shelf) readRuns(ctx context.Context, d dayRef, each func(id uint64, runs []client.StoredRun)) error {
	records, err := s.getRecords(ctx, d.ref)
	for i := 0; i < len(records) && err == nil; i++ {
		err = decodeRuns([][]byte{records[i].bytes}, func(runs []client.StoredRun) error {
			each(records[i].id, runs)
			return nil
		})
	}
	return err
}

// readDay is readRuns with the names that a group has for the machines.
func (s Shelf) readDay(ctx context.Context, g *group, d dayRef, each func(machine string, runs []client.StoredRun)) error {
	machines := g.machinesByID()
	return s.readRuns(ctx, d, func(id uint64, runs []client.StoredRun) {
		if machine, listed := machines[id]; listed {
			each(machine, runs)
		}
	})
}
