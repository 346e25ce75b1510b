package promapi_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/wire"
)

// Readings come in bursts, so that the present is complete at some evaluations and not at others.
func TestARuleTrailsItsEvaluationsByAConstantLag(t *testing.T) {
	t.Parallel()
	const lag, prompt = 6000, 5000 // a period, and the least time for delivery
	a, start := startArchive(t), time.Now().Add(-time.Minute).Truncate(time.Second)
	a.declareAll(t, wire.Machine{Name: "m", Site: "ayr", Start: new(start.UnixMilli()), Streams: map[string]wire.Stream{
		"jobs": {Period: wire.Second, Hold: wire.Second, Min: new(wire.Float(1)), Max: new(wire.Float(9))},
	}})
	for sent, round := int64(0), 0; round < 4; round++ {
		w := wire.Write{}
		for ; sent < int64(time.Since(start).Seconds())-2+4*int64(round/2); sent++ {
			w.Runs = append(w.Runs, wire.Run{Machine: "m", Metric: "jobs", Seq: sent + 1, Time: start.UnixMilli() + sent*1000, Values: []float64{5}})
		}
		a.write(t, w)
		for rule, address := range map[string]string{
			"jobs > 0": "/certain", "jobs < 99": "/possible", `jobs{__lacuna__="upper"} > 0`: "", "sum(jobs) > 0": "", "count(jobs > 0)": "",
		} {
			server, asked := connect(t, a.url+address), time.Now().Truncate(250*time.Millisecond)
			value, _, _, err := server.Query(t.Context(), rule, asked)
			if err != nil || len(value.(model.Vector)) != 1 {
				t.Fatal(value, err)
			}
			trails := asked.UnixMilli() - int64(value.(model.Vector)[0].Timestamp)
			if least := lag - max(time.Since(asked).Milliseconds()+100-prompt, 0); trails < least || trails > lag+100 {
				t.Errorf("round %d: %s%s is judged %d ms back, want %d", round, address, rule, trails, lag)
			}
		}
	}
	value, _, _, err := connect(t, a.url+"/certain").QueryRange(t.Context(), "jobs > 0", v1.Range{Start: start, End: time.Now(), Step: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if values := value.(model.Matrix)[0].Values; int64(values[len(values)-1].Timestamp) > time.Now().UnixMilli()+100-lag {
		t.Errorf("a range ends at %v, which has not settled", values[len(values)-1])
	}
}

// holding returns a machine whose lag is its hold, and 5 to 30 s more.
func holding(name string, hold wire.Duration, start *int64) wire.Machine {
	return wire.Machine{Name: name, Site: "ayr", Start: start, Streams: map[string]wire.Stream{"jobs": {Period: wire.Second, Hold: hold}}}
}

// judgedAt returns the instant that is answered to an evaluator which asks once a minute.
func (a *archive) judgedAt(t *testing.T, at time.Time) time.Time {
	var reply struct{ Data struct{ Result model.Vector } }
	_, body := a.post(t, "query", fmt.Sprint("lacuna=possible&step=60s&query=count(jobs)&time=", at.Unix()))
	if err := json.Unmarshal([]byte(body), &reply); err != nil || len(reply.Data.Result) != 1 {
		t.Fatal(body, err)
	}
	return reply.Data.Result[0].Timestamp.Time()
}

func TestNoDeclarationMakesARulesTimeJump(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, holding("quick", wire.Second, minuteAt(0)), holding("dead", 20*wire.Second, minuteAt(0)))
	time.Sleep(2 * time.Second) // declarations of one second count as one
	late, imported := time.Now().Add(-20*time.Second).Truncate(time.Second), holding("imported", 5*wire.Minute, minuteAt(0))
	imported.End = new(late.UnixMilli())
	for _, m := range []wire.Machine{
		{Name: "dead", End: minuteAt(1)}, imported, holding("new", 4*wire.Minute, nil), holding("backdated", 5*wire.Minute, minuteAt(0)),
		{Name: "new", Streams: map[string]wire.Stream{"jobs": {History: minuteAt(0)}}},
		{Name: "quick", Term: 2, Since: minuteAt(9), Labels: map[string]string{"rack": "r1"}},
	} {
		a.declareAll(t, m)
		if lag := late.Sub(a.judgedAt(t, late)); lag != 40*time.Second {
			t.Errorf("after the declaration of %s, a request late in its interval has a lag of %v", m.Name, lag)
		}
	}
	if _, err := a.native.Void(t.Context(), wire.Void{Match: `{machine="dead"}`, Reason: "a trial"}); err != nil {
		t.Fatal(err)
	}
	if lag := late.Sub(a.judgedAt(t, late)); lag != 40*time.Second {
		t.Errorf("after a void, the lag is %v", lag)
	}
	if status, body := a.post(t, "query", "query=jobs&step=0"); status != 200 {
		t.Errorf("a step of 0 gives %s", body)
	}
}

func TestNothingIsCertainWhileARuleWaitsForASlowerSource(t *testing.T) {
	t.Parallel()
	a, start := startArchive(t), time.Now().Add(-time.Minute).Truncate(time.Second).UnixMilli()
	a.declareAll(t, holding("quick", wire.Second, &start))
	a.write(t, wire.Write{Runs: []wire.Run{{
		Machine: "quick", Metric: "jobs", Seq: 1, Time: start, Step: wire.Second, Values: slices.Repeat([]float64{5}, 180),
	}}})
	for _, isCertain := range []bool{true, false} {
		for rule, want := range map[string]bool{
			"jobs > 0&lacuna=certain": isCertain, `jobs{__lacuna__="lower"} > 0`: isCertain, "jobs > 0&lacuna=possible": true,
			`jobs{machine="quick"} > 0&lacuna=certain`: true, fmt.Sprint("jobs > 0&lacuna=certain&time=", start/1000): true,
		} {
			if _, body := a.post(t, "query", "query="+rule); strings.Contains(body, `"quick"`) != want {
				t.Errorf("%s gives %s, want the machine: %t", rule, body, want)
			}
		}
		if isCertain {
			time.Sleep(2 * time.Second) // declarations of one second count as one
			a.declareAll(t, holding("slow", 5*wire.Minute, &start))
			time.Sleep(9 * time.Second) // the rule goes on for its old lag, up to the second of that declaration
		}
	}
}

func TestACellWhoseReadingsAreKnownToExistCanBeGoodEnough(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, wire.Machine{Name: "pdu", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"volts": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(225)), Max: new(wire.Float(235))},
	}})
	a.write(t, wire.Write{Marks: []wire.Mark{{Machine: "pdu", Metric: "volts", Seq: 10, Through: *minuteAt(10)}}})
	for _, over := range []string{"min", ""} {
		q := wire.Query{Metric: "volts", From: *minuteAt(0), To: *minuteAt(20), Step: 10 * wire.Minute, Over: over, Across: "min", Tolerance: "5%"}
		if answer, err := a.native.Query(t.Context(), q); err != nil || fmt.Sprint(answer.Series[0].GoodEnough) != "[true false]" {
			t.Errorf("over=%s: got %+v and %v", over, answer, err)
		}
	}
}

func TestALineShowsTheBoundByWhichEachSeriesPasses(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for _, name := range []string{"heard", "silent"} {
		limited := wire.Stream{Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(64))}
		a.declareAll(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{"free": limited}})
	}
	a.send(t, "heard", "free", 0, wire.Minute, 40)
	for rule, want := range map[string]string{
		"sum(free) < 1 or sum(free) > 30":                    "[40]",
		"sort(sum by (site) (free) < 200 or sum(free) > 30)": "[40 104]",
		"sum(free) > 30 and sum(free) < 200":                 "[40]",
		"sum(free) unless sum(free) < 3":                     "[NaN]",
		"-(sum(free) > 30)":                                  "[NaN]",
	} {
		value, _, _, err := connect(t, a.url+"/certain").Query(t.Context(), rule, time.UnixMilli(*minuteAt(0)))
		if err != nil {
			t.Fatal(err)
		}
		var got []model.SampleValue
		for _, sample := range value.(model.Vector) {
			got = append(got, sample.Value)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s gives %v, want %s", rule, got, want)
		}
	}
}

func TestNoWaitEndsWhileAMachineCanStillJoinItsRange(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: wire.Second, Hold: wire.Second, Min: new(wire.Float(0)), Max: new(wire.Float(64))},
	}})
	for _, expr := range []string{"sum(jobs) > 100", "absent(undeclared)"} {
		for ahead, want := range map[time.Duration]string{time.Hour: wire.WaitedTimeout, 300 * time.Millisecond: wire.WaitedExact} {
			at, wait := time.Now().Add(ahead), map[string]wire.Duration{wire.WaitedTimeout: 50, wire.WaitedExact: wire.Minute}[want]
			answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, Time: at.UnixMilli(), Wait: wait})
			if err != nil || answer.Waited.Reason != want || want == wire.WaitedExact && time.Until(at) > 100*time.Millisecond {
				t.Errorf("%s, %v ahead: got %+v and %v, want %s", expr, ahead, answer.Waited, err, want)
			}
		}
	}
	now := time.Now().UnixMilli()
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: now, To: now + 3600_000, Tolerance: "100", Wait: 50})
	if err != nil || answer.Waited.Reason != wire.WaitedTimeout {
		t.Errorf("a level within its tolerance: got %+v and %v", answer.Waited, err)
	}
}

func TestACellThatMayHaveNoValueIsNotGoodEnough(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, wire.Machine{Name: "pdu", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"volts": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(225)), Max: new(wire.Float(235))},
	}})
	for _, want := range []bool{false, true} {
		for _, over := range []string{"min", ""} {
			q := wire.Query{Metric: "volts", From: *minuteAt(0), To: *minuteAt(60), Over: over, Across: "min", Tolerance: "5%"}
			if answer, err := a.native.Query(t.Context(), q); err != nil || *answer.GoodEnough != want {
				t.Errorf("over=%s: got %+v and %v, want good_enough=%t", over, answer, err, want)
			}
		}
		a.send(t, "pdu", "volts", 0, wire.Minute, 230)
	}
}

// The present is complete, so a panel gets it. A rule that did would pass over any reading that is a little late.
func TestAnEvaluatorThatSaysSoIsTrailedWithoutACondition(t *testing.T) {
	t.Parallel()
	a, now := startArchive(t), time.Now().Truncate(time.Minute)
	a.feed(t, "jobs", "a", now.Add(-10*time.Minute), time.Minute, func(int) int { return 11 })
	for _, c := range []struct {
		form, header string
		trails       bool
	}{{"", "", false}, {"&step=1m", "", true}, {"", "true", true}} {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, a.url+"/api/v1/query?query=sum(jobs)&time="+fmt.Sprint(now.Unix()+59)+c.form, nil)
		r.Header.Set("FromAlert", c.header)
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		var reply struct{ Data struct{ Result model.Vector } }
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close()); err != nil || len(reply.Data.Result) != 1 {
			t.Fatal(reply, err)
		}
		if judged := reply.Data.Result[0].Timestamp.Time(); judged.Before(now.Add(59*time.Second)) != c.trails {
			t.Errorf("%+v: the answer is for %v, in the minute from %v", c, judged, now)
		}
	}
}

// One machine of b is silent, and all of c. Other labels would end the "for" of their alerts.
func TestAnEvaluatorsSeriesKeepTheirLabelsWhileTheyAreUncertain(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.sites(t, "jobs")
	var reply struct{ Data struct{ Result model.Vector } }
	_, body := a.post(t, "query", fmt.Sprint("step=300s&query=sum by (site) (jobs) > 50&time=", *minuteAt(20)/1000))
	if err := json.Unmarshal([]byte(body), &reply); err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, s := range reply.Data.Result {
		got = append(got, fmt.Sprint(s.Metric, s.Value))
	}
	if want := `{site="a"} 100, {site="b"} NaN, {site="c"} NaN`; strings.Join(got, ", ") != want {
		t.Errorf("got %s, want %s", body, want)
	}
}
