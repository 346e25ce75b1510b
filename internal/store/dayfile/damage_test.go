package dayfile

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// everySort returns small cohorts that give every kind of group and every form of record.
func everySort() (cohorts []cohort) {
	r := rand.New(rand.NewPCG(3, 4))
	add := func(lanes int, period, interval, jitter int64, n int, value func(i int) float64) {
		var c cohort
		for lane := range lanes {
			id := model.NewSourceID(uint32(2*len(cohorts)), uint32(5+lane+lane/7))
			history := scraped(r, id, period, interval, jitter*int64(lane%5/4), someDay+20*model.Hour, n, n/2)
			for _, f := range history {
				for i := range f.Values {
					f.Values[i] = value(i)
				}
			}
			c.add(id, inDay(history, someDay))
		}
		cohorts = append(cohorts, c)
	}
	add(66, 60_000, 60_000, 0, 90, func(i int) float64 { return float64(i/4*4096 + i/30<<24) })
	add(9, 30_000, 30_000, 20, 170, func(int) float64 { return float64(r.IntN(150)) / 100 })
	cohorts = append(cohorts, cohorts[1].twin(r, 4))
	add(20, 300_000, 600_000, 100_000, 20, func(i int) float64 { return float64(i + 1<<37) })
	add(9, 600_000, 600_000, 0, 16, func(int) float64 { return r.NormFloat64() })
	add(9, 600_000, 600_000, 0, 12, func(int) float64 { return pick(r, 1e-30, 1, math.Copysign(0, -1)) })
	add(5, 60_000, 60_000, 0, 30, func(int) float64 { return float64(r.IntN(40_000)) })
	add(2, 60_000, 60_000, 0, 90, func(i int) float64 { return float64(i) / 4 })
	add(5, 1, 7, 3, 30, func(i int) float64 { return float64(i) })

	var still cohort // whose readings jitter across the edges of plain rows, and never change
	for machine := range uint32(4) {
		run := model.Fact{Source: model.NewSourceID(99, machine), Period: 5000, Step: 5000, Seq: 1, Values: make([]float64, 70)}
		for i := range int64(run.Len()) {
			run.Times = append(run.Times, someDay+20*model.Hour+30_000*i+i%3-1)
		}
		run.Time = run.Times[0]
		still.add(run.Source, []model.Fact{run})
	}
	return append(cohorts, still)
}

// bounds returns where the records of a part begin and end, apart from its index. Each belongs to a group, or to a metric.
func bounds(t *testing.T, part []byte) (records []extent, owners []*Entry) {
	must(t, eachGroup(part, someDay, func(g *Group) error {
		h, err := g.Head()
		must(t, err)
		own := []extent{g.entry.head, g.file.section(g.entry.Metric).contents}
		for r := range h.records {
			x, err := g.place(r)
			must(t, err)
			own = append(own, x)
		}
		for _, x := range own {
			if x.size > 0 {
				records, owners = append(records, x), append(owners, g.entry)
			}
		}
		return nil
	}))
	return records, owners
}

// onGroup uses the group of a part that lies where some entry of a sound copy says.
func onGroup(g *Group, part []byte, like *Entry, use func(*Group) error) error {
	f, err := Open(bytes.NewReader(part), int64(len(part)), someDay)
	if err != nil {
		return err
	}
	entries, err := f.Contents(like.Metric)
	for i := range entries {
		if entries[i].body.at == like.body.at {
			g.Open(f, &entries[i])
			return use(g)
		}
	}
	return err
}

func isDamage(err error) bool {
	return errors.Is(err, codec.ErrChecksum) || errors.Is(err, codec.ErrMalformed)
}

func TestVerifyingFindsAnyFlippedByte(t *testing.T) {
	t.Parallel()
	part := written(t, someDay, everySort()...)
	for i := range part {
		part[i] ^= 1 << (i % 8)
		if err := eachGroup(part, someDay, (*Group).Verify); !isDamage(err) {
			t.Fatalf("damage to byte %d of %d gives %v", i, len(part), err)
		}
		part[i] ^= 1 << (i % 8)
		if _, err := Open(bytes.NewReader(part[:i]), int64(i), someDay); !isDamage(err) {
			t.Fatalf("a part that is cut at byte %d gives %v", i, err)
		}
	}
}

// An audit reads each record as questions do, so none of those ways may pass over a wrong checksum.
func TestEveryReadChecksItsRecord(t *testing.T) {
	t.Parallel()
	part := written(t, someDay, everySort()...)
	records, owners := bounds(t, part)
	var g Group
	for i, x := range records {
		for _, at := range []int64{x.at, x.at + x.size/2, x.end() - 1} {
			part[at] ^= 4
			err := onGroup(&g, part, owners[i], func(g *Group) error {
				_ = g.Audit() // a second try must fail too
				return g.Audit()
			})
			if !errors.Is(err, codec.ErrChecksum) {
				t.Fatalf("damage to byte %d gives %v", at, err)
			}
			part[at] ^= 4
		}
	}
}

// TryMalformed changes bytes of each record of a part, above all the first, and uses its group with a checksum that holds.
func TryMalformed(t *testing.T, use func(*Group) error) {
	part := written(t, someDay, everySort()...)
	records, owners := bounds(t, part)
	var g Group
	for seed := range max(*seeds/200, 1) {
		r := rand.New(rand.NewPCG(uint64(seed), 6))
		for i, x := range records {
			record := part[x.at:x.end()]
			sound := slices.Clone(record)
			for at := 0; at < len(record)-crcSize; at += 1 + r.IntN(min(1+at/8, 16)) {
				for j := at; j < at+pick(r, 1, 1, 1, 2, 9) && j < len(record); j++ {
					record[j] = pick(r, 0, 255, 255, record[j]+1, record[j]^1<<r.IntN(8), byte(r.Int()))
				}
				sealed(record[:len(record)-crcSize], 0)
				if err := onGroup(&g, part, owners[i], use); err != nil && !isDamage(err) {
					t.Fatal(err)
				}
				copy(record, sound)
			}
		}
	}
}

func TestMalformedRecordsNeverPanic(t *testing.T) {
	t.Parallel()
	TryMalformed(t, func(g *Group) error {
		e := g.Entry()
		errs := []error{g.Verify(), g.Audit()}
		for lane := 0; lane < e.Lanes(); lane += 4 {
			span := model.Span{From: someDay + 20*model.Hour + 50, To: someDay + 21*model.Hour + 77}
			runs, _, err := g.Facts(nil, nil, lane, span)
			for _, run := range runs {
				if run.Time < span.From || run.Last() >= span.To || !slices.IsSorted(run.Times) {
					t.Fatalf("a run is out of order, or outside its span: %v", run)
				}
			}
			_, _, other := g.Extremes(lane)
			errs = append(errs, err, other)
		}
		return errors.Join(errs...)
	})
}

// Each change here leaves a group readable, with its facts as they were, but with some figure wrong.
func TestAnAuditFindsAWrongFigure(t *testing.T) {
	t.Parallel()
	part := written(t, someDay, everySort()...)
	must(t, eachGroup(slices.Clone(part), someDay, func(g *Group) error {
		h, err := g.Head()
		must(t, err)
		derived := []Record{HoursRecord, PresenceRecord, TotalsRecord}
		for r := levelRecords; r < h.readings; r++ {
			derived = append(derived, r)
		}
		if g.entry.Kind == Rows {
			derived = append(derived, h.CheckpointRecord(0, h.Tiles))
		}
		for _, r := range derived {
			x, err := g.place(r)
			must(t, err)
			record, found := part[x.at:x.end()], x.size <= 1+crcSize
			for at := 0; at < len(record)-crcSize && !found; at++ {
				for range 2 {
					record[at] ^= 1
					sealed(record[:len(record)-crcSize], 0)
					err = onGroup(new(Group), part, g.entry, func(g *Group) error { return g.Audit() })
					found = found || err != nil && strings.Contains(err.Error(), "do not agree")
				}
				must(t, err)
			}
			if !found {
				t.Errorf("no change to record %d of metric %d is found", r, g.entry.Metric)
			}
		}
		return nil
	}))
}

// failing passes on so many reads or writes, and refuses the next.
type failing struct {
	io.ReaderAt
	left int
}

var errRefused = errors.New("refused")

func (f *failing) Write(b []byte) (int, error) {
	f.left--
	if f.left == -1 {
		return 0, errRefused
	}
	return len(b), nil
}

func (f *failing) ReadAt(b []byte, at int64) (int, error) {
	if _, err := f.Write(nil); err != nil {
		clear(b)
		return 0, err
	}
	return f.ReaderAt.ReadAt(b, at)
}

func TestARefusedReadIsNoDamageAndMayBeTriedAgain(t *testing.T) {
	t.Parallel()
	part := written(t, someDay, everySort()...)
	for passed, refused := 0, true; refused; passed++ {
		disk := &failing{bytes.NewReader(part), passed}
		refused = false
		twice := func(try func() error) {
			err := try()
			if errors.Is(err, errRefused) && !isDamage(err) {
				refused, err = true, try()
			}
			must(t, err)
		}
		var f *File
		var entries []Entry
		var g Group
		twice(func() (err error) { f, err = Open(disk, int64(len(part)), someDay); return err })
		for _, metric := range f.Metrics() {
			twice(func() (err error) { entries, err = f.Contents(metric); return err })
			for i := range entries {
				g.Open(f, &entries[i])
				twice(func() error { return g.Audit() })
			}
		}
		if refused != (disk.left < 0) {
			t.Fatalf("the refusal of read %d is not reported", passed)
		}
	}
}

func TestVerifyingReadsAfresh(t *testing.T) {
	part := written(t, someDay, everySort()...)
	must(t, eachGroup(part, someDay, func(g *Group) error {
		for at, verify := range map[int64]func() error{
			g.entry.body.at: g.Verify, g.entry.head.at: g.Verify,
			g.file.section(g.entry.Metric).contents.at: g.file.Verify, int64(len(part) - 1): g.file.Verify,
		} {
			must(t, verify())
			part[at]++
			if err := verify(); !isDamage(err) {
				t.Errorf("later damage to byte %d gives %v", at, err)
			}
			part[at]--
		}
		return nil
	}))
}
