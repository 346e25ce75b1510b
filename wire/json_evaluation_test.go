package wire

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

func randomEvaluation(r *rand.Rand) *Evaluation {
	points := []int{0, 1, 3, 900}[r.IntN(4)]
	e := &Evaluation{Expr: "a < \"b\"\n\xff", Times: make([]int64, points)}
	for range r.IntN(9) {
		s := EvaluatedSeries{Labels: map[string]string{}}
		for _, name := range []string{"z", "é", "a\\"}[:r.IntN(4)] {
			s.Labels[name] = name + "<\x01"
		}
		for range points {
			figures := []float64{r.NormFloat64() * 1e3, float64(r.IntN(99)), 1e-300, math.NaN(), math.Inf(-1), math.Copysign(0, -1), 0}
			v := figures[r.IntN(len(figures))]
			near := func() float64 { return []float64{v, v, figures[r.IntN(len(figures))]}[r.IntN(3)] }
			s.Value, s.Lower, s.Upper = append(s.Value, v), append(s.Lower, near()), append(s.Upper, near())
			s.Presence = append(s.Presence, []string{PresenceAbsent, PresencePossible, PresenceCertain}[r.IntN(3)])
			s.Missing = append(s.Missing, r.Int64N(3)*r.Int64N(1<<40))
		}
		e.Series = append(e.Series, s)
	}
	return e
}

func fullEvaluation() *Evaluation {
	one := Floats{1.5}
	return &Evaluation{
		Expr: "x", Times: []int64{7}, Age: 1500, Exact: true, GoodEnough: new(false), Waited: &Waited{Reason: WaitedTimeout, For: 9},
		Sites: []string{"ayr"}, Warnings: []string{"w"}, Infos: []string{"i"},
		Corrections: []Correction{{
			ID: "c", Kind: TakenBack, Of: Voided, Machine: "m", Machines: 2, Metric: "load", From: -1, To: 5, Made: 7,
			Reason: "a \"b\" <\xff", By: "other", Match: `{os="x"}`, Token: "t",
		}, {}},
		Series: []EvaluatedSeries{{
			Labels: map[string]string{"a": "b"}, Value: one, Lower: one, Upper: Floats{2}, Presence: []string{PresenceCertain},
			Missing: []int64{1}, GoodEnough: []bool{true}, Estimate: one,
		}},
	}
}

func TestEvaluationsAreWrittenAndReadAsByTheLibrary(t *testing.T) {
	all := []*Evaluation{fullEvaluation(), {}}
	for _, full := range []reflect.Value{reflect.ValueOf(*all[0]), reflect.ValueOf(all[0].Series[0]), reflect.ValueOf(all[0].Corrections[0])} {
		for field, value := range full.Fields() {
			if value.IsZero() {
				t.Fatalf("the full evaluation lacks %s", field.Name)
			}
		}
	}
	for seed := range uint64(100) {
		all = append(all, randomEvaluation(rand.New(rand.NewPCG(seed, 0))))
	}
	spell := func(e *Evaluation) string {
		text, err := json.Marshal(e, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
		if err != nil {
			t.Fatal(err)
		}
		return string(text) + "\n"
	}
	for i, e := range all {
		var text bytes.Buffer
		if err := e.WriteJSON(&text, slices.Values(e.Series)); err != nil || text.String() != spell(e) {
			t.Fatalf("evaluation %d: %v\n got %.600s\nwant %.600s", i, err, &text, spell(e))
		}
		read, err := DecodeJSONEvaluation(text.Bytes())
		if err != nil || spell(read) != text.String() {
			t.Fatalf("evaluation %d is read differently: %v", i, err)
		}
		if _, err := DecodeJSONEvaluation(text.Bytes()[:text.Len()-2]); err == nil {
			t.Fatalf("evaluation %d is read without its end", i)
		}
	}
}
