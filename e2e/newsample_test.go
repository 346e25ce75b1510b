package e2e

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

var newSample = flag.String("sample", "",
	"write what the program of -upgrade-from leaves on disk to a zip file, such as testdata/release-448d370c.zip")

func TestWriteASample(t *testing.T) {
	if *newSample == "" {
		t.Skip("runs only with -sample")
	}
	staged := t.TempDir()
	program := needEarlierProgram(t)
	cluster, err := localcluster.Start(localcluster.Config{
		Program: program, Nodes: 3, Dir: staged, Args: []string{"--retention", "forever"},
	})
	must(t, err)
	defer func() { must(t, cluster.Stop()) }()
	must(t, cluster.WaitReady(t.Context()))
	u := &upgrade{Cluster: cluster, t: t, program: program}
	c, sample := u.client(), release{Began: time.Now().UnixMilli()}

	writes, distinct := declareScattered(t, c)
	_, err = c.Write(t.Context(), &writes[0])
	must(t, err)
	scrapeAccounts(t, c, 0)
	u.run("backup", filepath.Join(staged, "nights")+"/")
	for _, n := range cluster.Nodes { // a clean stop moves the log into day files
		u.restart(n, program)
		must(t, cluster.WaitReady(t.Context()))
	}
	_, err = c.Write(t.Context(), &writes[1])
	must(t, err)
	if stored := contentsOf(t, c, "m", sampleSpan).Readings.Stored; stored != int64(distinct) {
		t.Fatalf("%d readings are stored, of %d", stored, distinct)
	}
	scrapeAccounts(t, c, 1)
	_, err = c.Void(t.Context(), client.Void{Match: `{machine="head0"}`, From: sampleSpan.From + model.Hour, To: sampleSpan.From + 9*model.Hour, Reason: "a drill"})
	must(t, err)
	correct(t, c)
	sample.Reset = resetAhead(t, c)

	fed := newFeeds(t, staged, cluster.URLs())
	fed.withSeries = true
	for _, rack := range []string{"r1", "r2"} { // the second begins a term
		stop := fed.start(program, "--label", "rack="+rack)
		fed.awaitSaved(c, sample.Began, fed.take(12))
		stop()
	}
	sample.Contents, sample.Levels = contentsOf(t, c, "m", sampleSpan), levelsOf(t, c)
	sample.Accounts = accountsOf(t, c)
	u.run("backup", filepath.Join(staged, "backup"))
	u.run("backup", filepath.Join(staged, "nights")+"/")
	for _, n := range cluster.Nodes {
		n.Kill()
		for _, ballast := range []string{n.Log, n.Dir + "/reserve", n.Dir + "/inventory/ledger.spare"} {
			must(t, os.RemoveAll(ballast))
		}
	}
	stop := fed.start(program, "--label", "rack=r2")
	sample.Unsent = fed.take(5)
	stop()

	text, err := json.Marshal(sample)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(staged, "release.json"), text, 0o600))
	file, err := os.OpenFile(*newSample, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	w := zip.NewWriter(file)
	must(t, w.AddFS(os.DirFS(staged)))
	must(t, w.Close())
	must(t, file.Close())
}

// declareScattered declares machines with terms and retractions, and returns their facts in two writes.
func declareScattered(t *testing.T, c *client.Client) (writes [2]client.Write, distinct int) {
	rng := rand.New(rand.NewPCG(1, 1))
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
	return writes, distinct
}

// scrapeAccounts gives twelve targets a day of scrapes whose series come and go. Some scrapes are missing.
func scrapeAccounts(t *testing.T, c *client.Client, day int64) {
	rng := rand.New(rand.NewPCG(2, uint64(day)))
	var w client.Write
	for i := range 12 {
		name := fmt.Sprint("head", i)
		_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
			Name: name, Site: "s0", Start: &sampleSpan.From, Streams: map[string]client.Stream{
				slurm: {Period: client.Hour, Hold: client.Hour, Target: &client.Target{Profile: slurmProfile(100)}},
			},
		}}})
		must(t, err)
		for hour := 24 * day; hour < 24*(day+1); hour += 1 + int64(rng.IntN(9)/8) {
			var samples []scrape.Sample
			for _, account := range rng.Perm(5)[:3] {
				series, err := scrape.NewSeries("slurm_jobs", scrape.Label{Name: "account", Value: fmt.Sprint("a", account)})
				must(t, err)
				samples = append(samples, scrape.Sample{Series: series, Value: float64(rng.IntN(30))})
			}
			whole, err := scrape.New(samples...)
			must(t, err)
			w.Runs = append(w.Runs, client.Run{
				Machine: name, Metric: slurm, Seq: hour + 1, Time: sampleSpan.From + hour*model.Hour, Scrapes: []scrape.Scrape{whole},
			})
		}
	}
	result, err := c.Write(t.Context(), &w)
	must(t, err)
	must(t, result.Err())
}

// correct gives a machine of each kind of correction, and has the broken limits of the others noted.
func correct(t *testing.T, c *client.Client) {
	declare := func(m client.Machine) {
		_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}})
		must(t, err)
	}
	hour := func(h int64) int64 { return sampleSpan.From + h*model.Hour }
	hours := func(from, to int64) map[string][]client.Span {
		return map[string][]client.Span{"m": {{From: hour(from), To: hour(to)}}}
	}
	var w client.Write
	for _, name := range []string{"taken-back", "given-up", "shortened"} {
		declare(client.Machine{Name: name, Site: "s0", Start: &sampleSpan.From, Streams: map[string]client.Stream{
			"m": {Period: client.Hour, Hold: 3 * client.Hour, Min: new(client.Float(0)), Max: new(client.Float(9))},
		}})
		w.Runs = append(w.Runs,
			client.Run{Machine: name, Metric: "m", Seq: 1, Time: hour(0), Step: 2 * client.Hour, Values: slices.Repeat([]float64{3}, 15)},
			client.Run{Machine: name, Metric: "m", Seq: 18, Time: hour(34), Step: 2 * client.Hour, Values: []float64{4, 5}})
	}
	declare(client.Machine{Name: "shortened", Term: 2, Since: new(hour(12)), End: &sampleSpan.To,
		Streams: map[string]client.Stream{"m": {Hold: client.Hour}}})
	result, err := c.Write(t.Context(), &w)
	must(t, err)
	must(t, result.Err())
	declare(client.Machine{Name: "given-up", GivenUp: hours(30, 34)})
	declare(client.Machine{Name: "taken-back", Retracted: hours(2, 9)})
	declare(client.Machine{Name: "taken-back", TakeBack: []string{"m"}, Retracted: hours(20, 22)})

	waittest.Eventually(t, "the broken limits are noted", func() bool {
		got := contentsOf(t, c, "m", sampleSpan)
		return !slices.ContainsFunc(got.Readings.Sources, func(s client.SourceReadings) bool {
			return s.LimitsBroken && !slices.ContainsFunc(got.Machines.Machines, func(m client.Machine) bool {
				return m.Name == s.Machine && m.Term == max(s.Term, 1) && m.Streams["m"].Lowest != nil
			})
		})
	})
}

// resetAhead resets a machine that has readings in the past and in the future. It returns what the archive then holds.
func resetAhead(t *testing.T, c *client.Client) *client.Readings {
	const aMinute = int64(client.Minute)
	now := model.Floor(time.Now().UnixMilli(), aMinute)
	_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "reset", Site: "s0", Start: new(now - 3*aMinute), Streams: map[string]client.Stream{"r": {Period: client.Minute}},
	}}})
	must(t, err)
	result, err := c.Write(t.Context(), &client.Write{Runs: []client.Run{
		{Machine: "reset", Metric: "r", Seq: 1, Time: now - 3*aMinute, Values: []float64{1, 2, 3}},
		{Machine: "reset", Metric: "r", Seq: 4, Time: now + 5*aMinute, Values: []float64{4, 5}},
	}})
	must(t, err)
	must(t, result.Err())
	must(t, c.ResetMachine(t.Context(), "reset"))
	left, err := c.Readings(t.Context(), client.Selection{Metric: "r", From: now - model.Hour, To: now + model.Hour})
	must(t, err)
	return left
}
