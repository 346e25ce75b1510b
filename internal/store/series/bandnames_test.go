package series

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// scrapeOfIDs has so many series in each metric, with labels that hardly shrink.
func scrapeOfIDs(t *testing.T, rng *rand.Rand, metrics, ids int) (s scrape.Scrape) {
	var all []scrape.Series
	for i := range metrics * ids {
		all = append(all, scrape.Series(fmt.Sprintf("m%d\xffid\xff%x%x%x\xff", i%metrics, rng.Uint64(), rng.Uint64(), rng.Uint64())))
		s.Values = append(s.Values, float64(rng.IntN(100)))
	}
	slices.Sort(all)
	var err error
	if s.List, err = scrape.NewList(all); err != nil {
		t.Fatal(err)
	}
	return s
}

func fileOf(t *testing.T, cohort []Stored) *File {
	var file bytes.Buffer
	w := NewWriter(&file, 0, nil, nil)
	if err := w.AddCohort(cohort); err != nil {
		t.Fatal(err)
	}
	return Open(bytes.NewReader(file.Bytes()), w.Annex(), asItIs)
}

func TestNamesOfAnySizeComeBackFromAMerge(t *testing.T) {
	const targets = 3
	rng := rand.New(rand.NewPCG(1, 1))
	for ids := 1; ids < 5000; ids *= 5 {
		var want [targets][]scrape.Scrape
		var files []*File
		cohort := make([]Stored, targets)
		for slot := range int64(2) {
			for i := range cohort {
				want[i] = append(want[i], scrapeOfIDs(t, rng, 2+10_000/max(ids, 100), ids))
				run := model.Fact{Period: 60_000, Step: 60_000, Time: slot * 60_000, Values: []float64{0}, Scrapes: want[i][slot:]}
				head, _ := (*Head)(nil).With(new(Dictionary), &run)
				cohort[i] = Stored{ID: model.SourceID(i), Head: head}
			}
			files = append(files, fileOf(t, cohort))
		}
		for i := range cohort {
			cohort[i].Head, cohort[i].Files = nil, files
		}
		merged := []*File{fileOf(t, cohort)}
		var whole Scrapes
		for i := range cohort {
			if err := whole.Open(Stored{ID: model.SourceID(i), Files: merged}, model.Always, nil); err != nil {
				t.Fatal(err)
			}
			if got, _, err := whole.First(1 << 30); err != nil || !reflect.DeepEqual(got, want[i]) {
				t.Fatalf("with %d series of each metric, target %d has other scrapes (%v)", ids, i, err)
			}
		}
	}
}

type heldMemory struct{ bytes int64 }

func (m *heldMemory) TryGrow(bytes int64) error { m.bytes += bytes; return nil }
func (m *heldMemory) Shrink(bytes int64)        { m.bytes -= bytes }

func TestAQuestionHoldsItsNeighboursNamesOfOnlyAFewFiles(t *testing.T) {
	const targets, ids, files = 32, 400, 60
	rng, dictionary, cohort := rand.New(rand.NewPCG(1, 1)), new(Dictionary), make([]Stored, targets)
	var scrapes []scrape.Scrape
	for range targets {
		scrapes = append(scrapes, scrapeOfIDs(t, rng, 1, ids))
	}
	var all []*File
	for slot := range int64(files) {
		for i := range cohort {
			run := model.Fact{Period: 60_000, Step: 60_000, Time: slot * 60_000, Values: []float64{0}, Scrapes: scrapes[i : i+1]}
			head, _ := (*Head)(nil).With(dictionary, &run)
			cohort[i] = Stored{ID: model.SourceID(i), Head: head}
		}
		all = append(all, fileOf(t, cohort))
	}
	var s Samples
	held := new(heldMemory)
	s.Memory = held
	s.Reset("m0")
	for _, i := range []int{3, 4, 5, 6, 20, 2, 31} {
		if err := s.Open(Stored{ID: model.SourceID(i), Files: all}, model.Always, nil); err != nil {
			t.Fatal(err)
		}
		want, _ := scrapes[i].List.Series()
		isRight := func(l Lane, series scrape.Series) bool {
			return s.Series(l.Name) == series && l.Present[0].Len() == files
		}
		if !slices.EqualFunc(s.Lanes, want, isRight) {
			t.Fatalf("target %d has other series", i)
		}
	}
	if held.bytes > 4*usualTexts {
		t.Errorf("it holds %d MiB", held.bytes>>20)
	}
}
