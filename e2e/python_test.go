package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// pythonWithPandas returns the first Python that has pandas: the one on PATH, or the system's.
func pythonWithPandas(t *testing.T) string {
	const probe = "import importlib.util, sys; sys.exit(not importlib.util.find_spec('pandas'))"
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", probe).Run() == nil {
			return python
		}
	}
	t.Skip("no python3 has pandas")
	return ""
}

// addSeries gives n1 a target with three hourly scrapes, of which the last is empty.
func addSeries(t *testing.T, archive *client.Client, start int64) {
	target := client.Stream{Period: client.Hour, Hold: client.Hour, Start: &start, Target: &client.Target{Profile: slurmProfile(100)[1:]}}
	_, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: "n1", Streams: map[string]client.Stream{slurm: target}},
	}})
	must(t, err)
	run := client.Run{Machine: "n1", Metric: slurm, Seq: 1, Time: start}
	for _, accounts := range []map[string]client.Float{{"atlas": 60, "cms": 30}, {"atlas": 70}, {}} {
		var samples []client.Sample
		for account, jobs := range accounts {
			samples = append(samples, client.Sample{Metric: "slurm_jobs", Labels: map[string]string{"account": account}, Value: jobs})
		}
		one, err := client.NewScrape(samples...)
		must(t, err)
		run.Scrapes = append(run.Scrapes, one)
	}
	result, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}})
	must(t, err)
	must(t, result.Err())
}

// In the archive of the Python tests, n1 has a whole hour, a gap, a pause and a tail, and n2 has never been heard from.
func TestPythonClient(t *testing.T) {
	t.Parallel()
	python, dir := pythonWithPandas(t), t.TempDir()
	_, err := auth.Init(dir, nil)
	must(t, err)
	credentials, err := auth.Load(dir)
	must(t, err)
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Credentials = credentials })
	ca, token := filepath.Join(dir, auth.CAFile), filepath.Join(dir, auth.AdminTokenFile)
	settings, err := (&cli.Connection{URL: cluster.URLs(), CA: ca, TokenFile: token}).Config()
	must(t, err)
	archive, err := client.New(settings)
	must(t, err)
	defer archive.Close()

	const period = 20 * client.Minute
	start, zero := int64(1767225600000), new(client.Float(0))
	_, err = archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: "n1", Site: "ayr", Start: &start, Streams: map[string]client.Stream{
			"jobs": {Period: period, Hold: period, Min: zero, Max: new(client.Float(60))},
		}},
		{Name: "n2", Site: "bude", Start: &start, Labels: map[string]string{"value": `a "b\c`},
			Streams: map[string]client.Stream{"jobs": {Period: client.Hour, Hold: client.Hour, Min: zero}}},
	}})
	must(t, err)
	result, err := archive.Write(t.Context(), &client.Write{
		Runs: []client.Run{
			{Machine: "n1", Metric: "jobs", Seq: 1, Time: start, Values: []float64{6, 6, 6, 6}},
			{Machine: "n1", Metric: "jobs", Seq: 6, Time: start + 5*int64(period), Values: []float64{6}},
		},
		Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Seq: 6, Through: start + 10*int64(period)}},
	})
	must(t, err)
	must(t, result.Err())
	addSeries(t, archive, start)
	urls := strings.Join(cluster.URLs(), ",")
	cluster.Stop(0)

	tests := exec.CommandContext(t.Context(), python, "-B", "-m", "unittest", "discover", "--start-directory", "tests")
	tests.Dir = "../python"
	tests.Env = append(os.Environ(), "LACUNA_URL="+urls, "LACUNA_CA="+ca, "LACUNA_TOKEN_FILE="+token)
	if out, err := tests.CombinedOutput(); err != nil || !strings.Contains(string(out), "\nOK") {
		t.Errorf("%v:\n%s", err, out)
	}
}
