package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// earlierWriter sends writes as the Go clients of earlier releases do.
type earlierWriter struct{ *http.Transport }

func (e earlierWriter) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header = http.Header{"Content-Type": r.Header["Content-Type"]}
	return e.Transport.RoundTrip(r)
}

// A machine has 8 of everything, and its producer is silent for 40 minutes of an hour. As the first agent does, that offers
// the pause in marks, and goes on in a new epoch where one is refused for good.
func TestTheFirstAgentsPauseStaysUnknown(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	archive, start := cluster.Client(), model.Floor(time.Now().UnixMilli(), model.Day)-model.Day
	resumed, agents := start+50*slotLength, []string{"load", "free_cpus", "disk_free", "running_jobs"}
	for name, c := range map[string]struct {
		metrics               []string
		hold                  client.Duration
		json, present, paused bool
		// apart has each mark sent by itself, as an import may.
		apart bool
	}{
		"agent":          {metrics: agents},
		"import":         {metrics: agents, apart: true, paused: true},
		"json":           {metrics: agents, json: true, paused: true},
		"stated-hold":    {metrics: agents, hold: client.Minute, paused: true},
		"present-client": {metrics: agents, present: true, paused: true},
		"fewer-metrics":  {metrics: []string{"load", "running_jobs"}, paused: true},
		"more-metrics":   {metrics: append([]string{"watts"}, agents...), paused: true},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := client.Config{URLs: cluster.URLs(), JSON: c.json}
			if !c.present {
				cfg.Transport = earlierWriter{new(http.Transport)}
			}
			producer, err := client.New(cfg)
			must(t, err)
			defer producer.Close()
			write := func(w *client.Write) client.WriteResult {
				result, err := producer.Write(t.Context(), w)
				must(t, err)
				return result
			}

			m := client.Machine{Name: name, Site: "ayr", Start: &start, Streams: map[string]client.Stream{}}
			var before, noPause, offer, after client.Write
			for _, metric := range c.metrics {
				m.Streams[metric] = client.Stream{Period: client.Minute, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(64))}
				run := client.Run{Machine: name, Metric: metric, Epoch: start, Seq: 1, Time: start, Values: []float64{8, 8, 8, 8, 8, 8, 8, 8, 8, 8}}
				mark := client.Mark{Machine: name, Metric: metric, Epoch: start, Seq: 10, Through: start + 10*slotLength}
				before.Runs, noPause.Marks = append(before.Runs, run), append(noPause.Marks, mark)
				run.Seq, run.Time, mark.Through, mark.Hold = 11, resumed, resumed, c.hold
				after.Runs, offer.Marks = append(after.Runs, run), append(offer.Marks, mark)
			}
			_, err = archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}})
			must(t, err)
			must(t, write(&before).Err())
			must(t, write(&noPause).Err())
			for ; c.apart && len(offer.Marks) > 1; offer.Marks = offer.Marks[1:] {
				must(t, write(&client.Write{Marks: offer.Marks[:1]}).Err())
			}
			for _, refusal := range write(&offer).Refused {
				if refusal.Code != client.CodeInvalid || !strings.Contains(refusal.Message, "upgrade the agent") {
					t.Fatalf("got %+v", refusal)
				}
				run := &after.Runs[*refusal.Mark]
				run.Epoch, run.Seq = resumed, 1
			}
			must(t, write(&after).Err())

			for _, metric := range c.metrics {
				a, err := archive.Query(t.Context(), client.Query{Metric: metric, Match: client.MatchMachines(name), From: start, To: start + model.Hour})
				must(t, err)
				if s := a.Series[0]; a.Stored != 20 || a.Complete != c.paused || !c.paused && (s.Lower[0] > 8 || s.Upper[0] < 8) {
					t.Errorf("%s is %v to %v from %d readings, and complete: %v", metric, s.Lower[0], s.Upper[0], a.Stored, a.Complete)
				}
			}
		})
	}
}
