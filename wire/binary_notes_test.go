package wire

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAnswerOnSeriesSurvivesBothEncodings(t *testing.T) {
	series := func(account string, unseen bool) Series {
		return Series{
			Labels: map[string]string{"account": account}, Unseen: unseen,
			Observed: Floats{0}, Lower: Floats{0}, Upper: Floats{100}, Stored: []int64{3}, Missing: []int64{1}, InTail: []int64{1},
		}
	}
	want := &Answer{
		Metric: "jobs", To: 60_000, Step: 60_000, Over: "avg", Across: "sum", Warnings: []string{"no series has the label x"},
		Series:  []Series{series(Unseen, false), series(Unseen, true)},
		Sources: []Report{{Machine: "a"}, {Machine: "b", Target: "target/slurm"}},
	}
	binary, _ := want.AppendBinary(nil)
	got := new(Answer)
	if err := got.UnmarshalBinary(binary); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the binary encoding gives %+v, %v", got, err)
	}
	for n := range binary {
		if got.UnmarshalBinary(binary[:n]) == nil {
			t.Errorf("the first %d bytes pass for an answer", n)
		}
	}
	text, _ := json.Marshal(want)
	if got, err := DecodeJSONAnswer(text); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("JSON gives %+v, %v", got, err)
	}
}

func TestASeriesTakesTheCellsOfItsBaseButNotItsPatches(t *testing.T) {
	series := func(account string, observed, upper Floats) Series {
		return Series{
			Labels: map[string]string{"account": account}, Observed: observed, Lower: observed, Upper: upper,
			Stored: []int64{3, 2}, Missing: []int64{0, 1}, InTail: []int64{0, 1}, Coverage: Floats{1, 0.5},
		}
	}
	want := &Answer{Metric: "jobs", Then: "avg", Sources: []Report{}, Series: []Series{
		series("a", Floats{7, 0}, Floats{7, 100}), series("b", Floats{0, 5}, Floats{0, 105}),
	}}
	encode := func(bases []int, cell int) []byte {
		b := AppendSeries(AppendAnswerHead((&AnswerNotes{Bases: bases}).Append(nil), want, 2, 0), new(series("a", Floats{0, 0}, Floats{0, 100})))
		b = codec.AppendSized(b, AppendPatch(nil, 0, model.Figures{Observed: 7, Lower: 7, Upper: 7}))
		return codec.AppendSized(appendLabels(b, want.Series[1].Labels), AppendPatch(nil, cell, model.Figures{Observed: 5, Lower: 5, Upper: 105}))
	}
	got, whole := new(Answer), encode([]int{0, 0}, 1)
	if err := got.UnmarshalBinary(whole); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	damaged := [][]byte{encode([]int{0, 0}, 2), encode([]int{0, 2}, 1), encode([]int{0, 0, 0}, 1)}
	for n := range whole {
		damaged = append(damaged, whole[:n])
	}
	for _, b := range damaged {
		if got.UnmarshalBinary(b) == nil {
			t.Errorf("%x passes for an answer", b)
		}
	}
}
