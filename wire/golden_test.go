package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

// goldenRuns has each form that packed times and values can take.
func goldenRuns() (runs []StoredRun) {
	for form, value := range []func(i int) float64{
		func(int) float64 { return 4 },
		func(i int) float64 { return float64(i / 50 * 1024) },
		func(i int) float64 { return float64(i*i%97-40) / 100 },
		func(i int) float64 { return math.Sqrt(float64(i / 20)) },
	} {
		run := StoredRun{Epoch: t0, Seq: int64(1 + 1000*form)}
		for i := range 140 {
			late := []int{0, i % 3, i / 100 << 30, i / 100 << 45}[form]
			run.Times, run.Values = append(run.Times, t0+int64(30_000*i+late)), append(run.Values, value(i))
		}
		runs = append(runs, run)
	}
	return runs
}

func versionOf(magic string) string { return fmt.Sprint(magic[len(magic)-1]) }

func TestGoldenWrite(t *testing.T) {
	want := sampleWrite()
	for _, run := range goldenRuns()[1:] {
		want.Runs = append(want.Runs, Run{Machine: "d", Metric: "load", Seq: run.Seq, Times: run.Times, Values: run.Values})
	}
	golden := goldentest.Compare(t, "write", versionOf(writeMagic), must(want.AppendBinary(nil)))
	if got, err := new(WriteDecoder).Decode(golden); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("it reads as %v, %v", got, err)
	}
}

func TestGoldenWriteWithBeliefs(t *testing.T) {
	want := sampleWrite()
	want.Archive, want.Runs[0].Belief, want.Marks[0].Belief = "0123abcd", Belief{Term: 300, Hold: Minute}, Belief{Hold: Second}
	golden := goldentest.Compare(t, "write", versionOf(beliefsMagic), must(want.AppendBinary(nil)))
	if got, err := new(WriteDecoder).Decode(golden); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("it reads as %v, %v", got, err)
	}
	if head, ok := PeekWrite(golden); !ok || head.Machine != want.Runs[0].Machine {
		t.Errorf("its head reads as %+v, %v", head, ok)
	}
}

func TestGoldenWriteThatIsSentAgain(t *testing.T) {
	want := sampleWrite()
	want.Archive, want.FirstSent, want.Runs[0].Belief = "0123abcd", t0, Belief{Term: 300, Hold: Minute}
	golden := goldentest.Compare(t, "write", versionOf(againMagic), must(want.AppendBinary(nil)))
	if got, err := new(WriteDecoder).Decode(golden); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("it reads as %v, %v", got, err)
	}
}

func TestGoldenAnswer(t *testing.T) {
	want := sampleAnswer()
	delete(want.Series[0].Labels, "gpu") // labels come in any order
	want.Unavailable = []Group{{map[string]string{"site": "bude"}}}
	golden := goldentest.Compare(t, "answer", versionOf(answerMagic), must(want.AppendBinary(nil)))
	var got Answer
	if err := got.UnmarshalBinary(golden); err != nil || got.Counts != want.Counts || !bytes.Equal(must(json.Marshal(got)), must(json.Marshal(want))) {
		t.Errorf("it reads as %+v, %v", got, err)
	}
}

// The kinds of a stream's records are its version: a reader refuses those that it does not know.
func TestGoldenReadings(t *testing.T) {
	want := sampleReadings(5)
	want.Sources = append(want.Sources, SourceReadings{withoutHoles("d"), goldenRuns()})
	golden := goldentest.Compare(t, "readings", string([]byte{sourceRecord, endRecord}), appendReadings(nil, want))
	var sources []string
	got, err := DecodeReadings(bytes.NewReader(golden), func(s *SourceReadings) error {
		sources = append(sources, fmt.Sprint(*s))
		return nil
	})
	if fmt.Sprint(sources) != fmt.Sprint(want.Sources) {
		t.Errorf("the sources read as %v", sources)
	}
	if want.Sources = nil; err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the totals read as %v, %v", got, err)
	}
}
