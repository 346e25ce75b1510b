package e2e

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

var sampleSpan = model.Span{From: 20_000 * model.Day, To: 20_002 * model.Day}

const sampleStep = 17_000_000

// contents is all that a sample archive says of itself.
type contents struct {
	Machines *client.Listing
	Readings *client.Readings
	Series   map[string][]client.Series // by over
}

func contentsOf(t *testing.T, c *client.Client, metric string, span model.Span) (got contents) {
	var err error
	got.Machines, err = c.Machines(t.Context(), "")
	must(t, err)
	got.Readings, err = c.Readings(t.Context(), client.Selection{Metric: metric, From: span.From, To: span.To})
	must(t, err)
	got.Series = map[string][]client.Series{}
	for _, over := range []string{"sum", "min", "max", "last"} {
		a, err := c.Query(t.Context(), client.Query{Metric: metric, From: span.From, To: span.To,
			Step: sampleStep, By: []string{"machine"}, Over: over})
		must(t, err)
		got.Series[over] = a.Series
	}
	return got
}

// Each file in testdata holds the folders of three nodes as a released version left them, with
// day files, a log that is not yet flushed, and what that version answered. Never replace one.
func TestEveryReleasedFormatOpensWhole(t *testing.T) {
	samples, _ := filepath.Glob("testdata/format-*.zip")
	if len(samples) == 0 {
		t.Fatal("there is no sample")
	}
	for _, path := range samples {
		t.Run(filepath.Base(path), func(t *testing.T) {
			sample, err := zip.OpenReader(path)
			must(t, err)
			defer sample.Close()
			cluster := nodetest.Start(t, 3, func(cfg *node.Config) {
				folder, err := fs.Sub(sample, cfg.Name)
				must(t, err)
				must(t, os.CopyFS(cfg.Dir, folder))
			})
			text, err := fs.ReadFile(sample, "contents.json")
			must(t, err)
			var want contents
			must(t, json.Unmarshal(text, &want))
			for i := range want.Machines.Machines {
				m := &want.Machines.Machines[i]
				m.Term = max(m.Term, 1) // the first version had no other, and did not name it
			}
			want.leaveOutRetracted()
			c := cluster.Client()
			want.checkThroughConversion(t, c, func() contents {
				got := contentsOf(t, c, "m", sampleSpan)
				got.forgetTrueLowest()
				return got
			})
		})
	}
}

// leaveOutRetracted corrects what the samples' versions said of retracted slots. They had those slots' readings in a
// sum, and took a gap's readings there as certain.
func (c contents) leaveOutRetracted() {
	for i := range c.Readings.Sources {
		s := &c.Readings.Sources[i]
		m := c.Machines.Machines[slices.IndexFunc(c.Machines.Machines, func(m client.Machine) bool {
			return m.Name == s.Machine && m.Term == max(s.Term, 1)
		})]
		sums := c.Series["sum"]
		sum := sums[slices.IndexFunc(sums, func(sum client.Series) bool { return sum.Labels["machine"] == m.Name })]
		for _, span := range m.Retracted["m"] {
			for _, gap := range s.Gaps {
				slots := max(min(gap.To, span.To)-max(gap.From, span.From), 0) / int64(m.Streams["m"].Period)
				unsure := min(slots, gap.Last-gap.First+1)
				s.AtLeast, c.Readings.AtLeast = s.AtLeast-unsure, c.Readings.AtLeast-unsure
			}
			for _, run := range s.Runs {
				for j, t := range run.Times {
					if span.From <= t && t < span.To {
						sum.Observed[(t-sampleSpan.From)/sampleStep] -= run.Values[j]
					}
				}
			}
		}
	}
}

// forgetTrueLowest drops a stream's lowest, if that is its least reading and below its limit. Nodes note a broken limit after some
// seconds, and the samples were taken before.
func (c contents) forgetTrueLowest() {
	for _, s := range c.Readings.Sources {
		least := math.Inf(1)
		for _, run := range s.Runs {
			least = min(least, slices.Min(run.Values))
		}
		for _, m := range c.Machines.Machines {
			stream := m.Streams["m"]
			broken := stream.Lowest != nil && stream.Min != nil && *stream.Lowest < *stream.Min
			if m.Name == s.Machine && m.Term == max(s.Term, 1) && broken && float64(*stream.Lowest) == least {
				stream.Lowest = nil
				m.Streams["m"] = stream
			}
		}
	}
}

// checkThroughConversion compares again and again, the last time when every node has converted all its files.
func (c contents) checkThroughConversion(t *testing.T, archive *client.Client, ask func() contents) {
	waittest.Eventually(t, "every file is converted", func() bool {
		cluster, err := archive.Cluster(t.Context())
		must(t, err)
		busy := slices.ContainsFunc(cluster.Nodes, func(n client.Node) bool {
			return n.State != "ready" || n.Unconverted > 0
		})
		c.check(t, fmt.Sprint("with files left to convert: ", busy), ask())
		return !busy || t.Failed()
	})
}

// throughJSON drops what a saved sample cannot tell apart, such as nil and empty lists.
func (c contents) throughJSON(t *testing.T) (plain contents) {
	text, err := json.Marshal(c)
	must(t, err)
	must(t, json.Unmarshal(text, &plain))
	return plain
}

func (c contents) check(t *testing.T, when string, got contents) {
	want, got := c.throughJSON(t), got.throughJSON(t)
	if !reflect.DeepEqual(got.Machines, want.Machines) {
		t.Errorf("%s: the machines differ", when)
	}
	if want.Readings.Corrections == nil { // earlier releases named none
		got.Readings.Corrections = nil
	}
	if !reflect.DeepEqual(got.Readings, want.Readings) {
		t.Errorf("%s: the readings or holes differ", when)
	}
	for over, series := range want.Series {
		if !slices.EqualFunc(got.Series[over], series, sameSeries) {
			t.Errorf("%s: the answers for %s differ", when, over)
		}
	}
}

func sameSeries(a, b client.Series) bool {
	near := func(x, y float64) bool {
		return x == y || math.IsNaN(x) && math.IsNaN(y) || math.Abs(x-y) <= 1e-9*math.Abs(y)
	}
	return slices.Equal(a.Stored, b.Stored) && slices.Equal(a.Missing, b.Missing) &&
		slices.EqualFunc(a.Observed, b.Observed, near)
}
