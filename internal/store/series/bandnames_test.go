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
