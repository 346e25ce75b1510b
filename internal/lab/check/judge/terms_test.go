package judge

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// move is the record of a machine that reads 10 in eight slots, and goes from ayr to troon after four.
// Readings 4 and 5 are absent. The last event asks for the mean level of each site, over all eight.
func move() lines {
	declare := func(m client.Machine) *record.Event {
		m.Streams = map[string]client.Stream{"jobs": {Period: halfMinute, Hold: halfMinute}}
		return &record.Event{Kind: record.Declare, Declaration: &client.Declaration{Machines: []client.Machine{m}}}
	}
	run := func(seq, count int64) client.Run {
		return client.Run{Seq: seq, Time: (seq - 1) * halfMinute, Values: slices.Repeat([]float64{10}, int(count))}
	}
	series := func(site string, observed, upper float64) client.Series {
		return client.Series{
			Labels: map[string]string{"site": site}, Observed: client.Floats{observed}, Lower: client.Floats{observed},
			Upper: client.Floats{upper}, Stored: []int64{3}, Missing: []int64{1}, InTail: []int64{1},
			Coverage: client.Floats{0.75},
		}
	}
	events := lines{
		declare(client.Machine{Site: "ayr", Start: new(int64(0))}),
		declare(client.Machine{Site: "troon", Term: 2, Since: new(int64(4 * halfMinute))}),
		{Kind: record.Taken, Write: &client.Write{Runs: []client.Run{run(4, 2)}}},
		{Kind: record.Write, Write: &client.Write{Runs: []client.Run{run(1, 3), run(6, 3)}}},
		{
			Kind:  record.Query,
			Query: &client.Query{To: 8 * halfMinute, By: []string{"site"}, Then: "avg", Across: "sum"},
			// Ayr's level is 0 once the machine has left, and troon has none before it comes.
			Answer: &client.Answer{Series: []client.Series{series("ayr", 3.75, 11.75), series("troon", 7.5, 23.5)}},
		},
	}
	for _, e := range events {
		e.Mover, e.Status = "n1", 200
	}
	return slices.Concat(lines{{Kind: record.Start}}, events)
}

func TestTermsAreHeldToTheTruth(t *testing.T) {
	const lineWrite, lineAnswer = 4, 5
	for says, doctor := range map[string]func(lines, *client.Series){
		"":                          func(lines, *client.Series) {},
		"the true value is 10":      func(_ lines, troon *client.Series) { troon.Upper[0] = 9 },
		"3 readings are saved of 4": func(_ lines, troon *client.Series) { troon.Missing[0] = 0 },
		"stored 4":                  func(_ lines, troon *client.Series) { troon.Stored[0]++ },
		"saved readings give 7.5":   func(_ lines, troon *client.Series) { troon.Observed[0] = 10 },
		"[NaN, NaN]": func(_ lines, troon *client.Series) {
			troon.Lower[0], troon.Upper[0] = math.NaN(), math.NaN()
		},
		"1 series, for 2": func(l lines, _ *client.Series) {
			l[lineAnswer].Answer.Series = l[lineAnswer].Answer.Series[:1]
		},
		"got 422": func(l lines, _ *client.Series) { l[lineWrite].Status = 422 },
	} {
		l := move()
		doctor(l, &l[lineAnswer].Answer.Series[1])
		v := Judge(l, nil, 0)
		fits := func(x Violation) bool { return strings.Contains(x.Detail, says) }
		found := slices.ContainsFunc(v.Broken(Terms), fits)
		if found != (says != "") {
			t.Errorf("want a violation that says %q, or none for \"\":\n%s", says, v.Text(5))
		}
	}
}
