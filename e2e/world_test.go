package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
)

// origin is minute 0: the beginning of 2024.
const origin = 1704067200000

func minute(m int64) int64 { return origin + m*int64(client.Minute) }

func minuteOf(t int64) int64 { return (t - origin) / int64(client.Minute) }

// post sends a document, and prints the reply if it is a 200.
func (w *world) post(node, path string, document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return w.http([]string{"200", node, http.MethodPost, path, string(body)})
}

func (w *world) declare(args []string) error {
	d := client.Declaration{Backdate: true}
	for _, name := range args[2:] {
		d.Machines = append(d.Machines, client.Machine{Name: name, Site: args[1], Start: new(minute(0)), Streams: map[string]client.Stream{
			"jobs": {Period: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(10))},
		}})
	}
	return w.post(args[0], "/v1/machines", d)
}

func (w *world) write(args []string) error {
	spans := args[2:]
	value, fixed := strings.CutPrefix(spans[len(spans)-1], "value=")
	if fixed {
		spans = spans[:len(spans)-1]
	}
	var body client.Write
	for _, span := range spans {
		first, last, _ := strings.Cut(span, "-")
		run := client.Run{Machine: args[1], Metric: "jobs", Seq: number(first), Time: minute(number(first) - 1)}
		for k := run.Seq; k <= number(cmp.Or(last, first)); k++ {
			if run.Values = append(run.Values, float64(k)); fixed {
				run.Values[k-run.Seq] = float64(number(value))
			}
		}
		body.Runs = append(body.Runs, run)
	}
	return w.post(args[0], "/v1/write", body)
}

func (w *world) mark(args []string) error {
	mark := client.Mark{Machine: args[1], Metric: "jobs", Seq: number(args[2]), Through: minute(number(args[3]))}
	return w.post(args[0], "/v1/write", client.Write{Marks: []client.Mark{mark}})
}

func (w *world) ask(args []string) error {
	v := client.Query{Metric: "jobs", From: minute(0), To: minute(10), Over: "sum"}.Values()
	for _, arg := range args[1:] {
		name, value, _ := strings.Cut(arg, "=")
		v.Set(name, value)
	}
	status, reply, err := w.exchange(args[0], http.MethodGet, (&url.URL{Path: "/v1/query", RawQuery: v.Encode()}).String(), http.Header{}, "")
	if err != nil {
		return err
	}
	if status != http.StatusOK {
		return fmt.Errorf("status %d: %s", status, reply)
	}
	var answer client.Answer
	if err := json.Unmarshal(reply, &answer); err != nil {
		return err
	}
	_, err = fmt.Fprint(w.ts.Stdout(), spell(&answer))
	return err
}

// spell tells an answer in words, a line for the totals, each cell and each hole.
func spell(a *client.Answer) string {
	var out strings.Builder
	switch {
	case len(a.Unavailable) > 0:
		fmt.Fprintf(&out, "partial: %d groups are unavailable\n", len(a.Unavailable))
	case a.Complete:
		fmt.Fprintf(&out, "complete: %d stored\n", a.Stored)
	default:
		fmt.Fprintf(&out, "incomplete: %d stored, %d missing (%d in gaps, %d in tails)\n", a.Stored, a.Missing, a.InGaps, a.InTail)
	}
	for _, s := range a.Series {
		for i := range s.Observed {
			fmt.Fprintf(&out, "%s: observed %v, truth from %v to %v\n", cmp.Or(s.Labels["site"], "all"), s.Observed[i], s.Lower[i], s.Upper[i])
		}
	}
	for _, r := range a.Sources {
		for _, g := range r.Gaps {
			fmt.Fprintf(&out, "%s: gap of readings %d-%d, from minute %d to %d\n", r.Machine, g.First, g.Last, minuteOf(g.From), minuteOf(g.To))
		}
		for _, t := range r.Tails {
			fmt.Fprintf(&out, "%s: tail from minute %d\n", r.Machine, minuteOf(t.From))
		}
		if r.LimitsBroken {
			fmt.Fprintf(&out, "%s: limits broken\n", r.Machine)
		}
	}
	return out.String()
}

func (w *world) token(args []string) error {
	body, err := json.Marshal(client.Token{Name: args[0], Role: args[1], Sites: append([]string(nil), args[2:]...)})
	if err != nil {
		return err
	}
	status, reply, err := w.exchange("n1", http.MethodPost, "/v1/tokens", http.Header{}, string(body))
	if err != nil || status != http.StatusOK {
		return fmt.Errorf("status %d: %s: %w", status, reply, err)
	}
	var token client.Token
	err = json.Unmarshal(reply, &token)
	w.ts.Setenv(args[0], token.Secret)
	return err
}
