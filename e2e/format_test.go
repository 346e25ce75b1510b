package e2e

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

var newSample = flag.String("sample", "",
	"write the data folders of this version to a zip file, such as testdata/format-2.zip")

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

func TestWriteASample(t *testing.T) {
	if *newSample == "" {
		t.Skip("runs only with -sample")
	}
	cluster, rng := nodetest.Start(t, 3), rand.New(rand.NewPCG(1, 1))
	c := cluster.Client()
	var writes [2]client.Write
	distinct := 0
	for i := range 24 {
		name, period := fmt.Sprint("n", i), []int64{60_000, 300_000, 3_600_000}[i%3]
		machine := client.Machine{Name: name, Site: fmt.Sprint("s", i%2), Start: &sampleSpan.From,
			Streams: map[string]client.Stream{"m": {Period: client.Duration(period), Hold: client.Duration(int64(i%4) * period),
				Min: new(client.Float(-100))}}}
		if i%5 == 0 {
			machine.End, machine.Labels = &sampleSpan.To, map[string]string{"state": "retired"}
		}
		entries := []client.Machine{machine}
		switch midway := sampleSpan.From + model.Day; i % 5 {
		case 1:
			entries[0].Term = 1
			entries = append(entries, client.Machine{Name: name, Term: 2, Since: &midway, Site: "moved"})
		case 2:
			entries[0].Retracted = map[string][]client.Span{"m": {{From: midway, To: midway + model.Hour}}}
		}
		_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: entries})
		must(t, err)
		facts := facttest.Scatter(rng, facttest.History(rng, 0, period, sampleSpan.From,
			int(2*model.Day/period), int(model.Day/4/period)))
		for _, f := range facts {
			w := &writes[rng.IntN(4)/3]
			if f.Kind == model.Mark {
				w.Marks = append(w.Marks, client.Mark{Machine: name, Metric: "m",
					Epoch: f.Epoch, Seq: f.Seq, Through: f.Time})
				continue
			}
			run := client.Run{Machine: name, Metric: "m", Epoch: f.Epoch, Seq: f.Seq, Values: f.Values}
			for _, r := range facttest.Readings([]model.Fact{f}, model.Always) {
				run.Times = append(run.Times, r.Time)
			}
			w.Runs = append(w.Runs, run)
		}
		distinct += len(facttest.Readings(facts, model.Always))
	}
	_, err := c.Write(t.Context(), &writes[0])
	must(t, err)
	for i := range 3 { // a clean stop moves the log into day files
		cluster.Stop(i)
		cluster.Start(i)
		cluster.WaitReady()
	}
	_, err = c.Write(t.Context(), &writes[1])
	must(t, err)
	got := contentsOf(t, c, "m", sampleSpan)
	if got.Readings.Stored != int64(distinct) {
		t.Fatalf("%d readings are stored, of %d", got.Readings.Stored, distinct)
	}
	staged := t.TempDir()
	for i := range 3 {
		must(t, os.CopyFS(filepath.Join(staged, cluster.Config(i).Name), os.DirFS(cluster.Config(i).Dir)))
		for _, ballast := range []string{"reserve", "inventory/ledger.spare"} { // these only take room
			must(t, os.RemoveAll(filepath.Join(staged, cluster.Config(i).Name, ballast)))
		}
	}
	text, err := json.Marshal(got)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(staged, "contents.json"), text, 0o600))
	file, err := os.OpenFile(*newSample, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	w := zip.NewWriter(file)
	must(t, w.AddFS(os.DirFS(staged)))
	must(t, w.Close())
	must(t, file.Close())
}
