package wire

import (
	"encoding/json"
	"reflect"
	"testing"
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
