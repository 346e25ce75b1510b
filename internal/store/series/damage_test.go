package series

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// The store's tests compare all that this package gives with the facts.

func written(t *testing.T, rng *rand.Rand, targets, series, scrapes int) ([]byte, dayfile.Annex) {
	run := facttest.NewExporter(rng, series).Fill([]model.Fact{{Period: 60_000, Step: 60_000, Values: make([]float64, scrapes)}})[0]
	for i := range int64(scrapes) { // with jitter and a leap
		run.Times = append(run.Times, (i+i/40)*run.Step+i%3)
	}
	var cohort []Stored
	for id := range model.SourceID(targets) {
		head, _ := (*Head)(nil).With(new(Dictionary), &run)
		cohort = append(cohort, Stored{ID: id, Head: head})
	}
	var file bytes.Buffer
	w := NewWriter(&file, 0, nil, nil)
	if err := w.AddCohort(cohort); err != nil {
		t.Fatal(err)
	}
	return file.Bytes(), w.Annex()
}

func asItIs(err error) error { return err }

// A peer's file is checked by its checksums alone.
func TestNoBytesUnderSoundChecksumsCrashAReader(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	file, annex := written(t, rng, 8, 7, 64)
	var plain []byte
	for sheet := range slices.Chunk(file, sheetSize) {
		plain = append(plain, sheet[:len(sheet)-crcSize]...)
	}
	refused := 0
	for at := range plain {
		var wrong bytes.Buffer
		changed, w := slices.Clone(plain), sheetWriter{to: &wrong}
		changed[at] += byte(1 + rng.IntN(255))
		w.write(changed)
		w.seal()
		files := []*File{Open(bytes.NewReader(wrong.Bytes()), annex, asItIs)}
		if readAll(files) != nil {
			refused++
		}
	}
	if refused == 0 {
		t.Error("no change was noticed")
	}
}

func readAll(files []*File) (err error) {
	var s Samples
	day := model.Span{To: model.Day}
	for i := 0; i < 2*len(facttest.Metrics) && err == nil; i++ {
		s.Reset(facttest.Metrics[i/2])
		batch := Batch{IDs: []model.SourceID{0, 1, 2, 3, 4, 5, 6, 7}, Classes: []int32{7: int32(i % 2)}, Files: files,
			Span: model.Span{To: model.Hour}, Period: 60_000, Hold: 120_000}
		var level Level
		level.Sum.Reset(make([]float64, 60))
		level.Count.Reset(make([]float64, 60))
		batch.To = func(_, _ int32) *Level { return &level }
		_, err = s.AddLevels(&batch)
		for _, stat := range []Stats{Sum, Last << (i % 3)} {
			grid := model.Grid{Span: model.Span{To: 2 * model.Hour}, Step: 600_001, Width: 600_001 << (i % 2), Buckets: 12}
			_, failure := s.Fold(Stored{ID: 1, Files: files}, day, &grid, stat, nil)
			grid.Width = grid.Step
			_, second := s.FoldLevels(Stored{ID: 1, Files: files}, day, &grid, &Standing{Span: day, Period: 5000, Hold: 90_000}, nil)
			err = cmp.Or(err, failure, second)
		}
	}
	var whole Scrapes
	if err == nil {
		err = whole.Open(Stored{ID: 1, Files: files}, day, nil)
	}
	if err == nil {
		_, _, err = whole.First(1 << 20)
	}
	return err
}

type countingReader struct {
	*bytes.Reader
	bytes int
}

func (r *countingReader) ReadAt(b []byte, offset int64) (int, error) {
	r.bytes += len(b)
	return r.Reader.ReadAt(b, offset)
}

func TestOneSeriesIsReadWithoutItsNeighbours(t *testing.T) {
	file, annex := written(t, rand.New(rand.NewPCG(1, 1)), 20, 200, 600)
	disk := &countingReader{Reader: bytes.NewReader(file)}
	var s Samples
	s.Reset("load")
	err := s.Open(Stored{ID: 9, Files: []*File{Open(disk, annex, asItIs)}}, model.Always, func(name int32) bool { return name == 3 })
	if err != nil || len(s.Lanes) != 1 {
		t.Fatalf("it found %d lanes (%v)", len(s.Lanes), err)
	}
	values, err := s.Values(nil, 0, Stretch{0, 600})
	if len(values) == 0 || disk.bytes > len(file)/100 {
		t.Errorf("it read %d of %d bytes for %d values (%v)", disk.bytes, len(file), len(values), err)
	}
}
