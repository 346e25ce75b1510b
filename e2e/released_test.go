package e2e

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
)

// release is what a released program said of the files that it left in testdata: the folders of three nodes with day
// files and an unflushed log, a backup of them, and the spools of an agent and a relay. Never replace one.
type release struct {
	Began    int64
	Contents contents
	// Levels and Reset are absent where the release had no levels, or only a reset that deleted all.
	Levels []client.Series  `json:",omitempty"`
	Reset  *client.Readings `json:",omitempty"`
	// Accounts is absent where the release had no series, and so no nights and no relay that stores series.
	Accounts []client.Series `json:",omitempty"`
	// Unsent is what the spools took after the nodes had stopped.
	Unsent taken
}

func levelsOf(t *testing.T, c *client.Client) []client.Series {
	a, err := c.Query(t.Context(), client.Query{
		Metric: "m", From: sampleSpan.From, To: sampleSpan.To, Step: sampleStep, By: []string{"machine"},
	})
	must(t, err)
	return a.Series
}

func accountsOf(t *testing.T, c *client.Client) []client.Series {
	a, err := c.Query(t.Context(), client.Query{
		Metric: "slurm_jobs", From: sampleSpan.From, To: sampleSpan.To, Step: client.Hour, By: []string{"machine", "account"},
	})
	must(t, err)
	return a.Series
}

// eachRelease unpacks each sample into a folder.
func eachRelease(t *testing.T, test func(t *testing.T, dir string, r release)) {
	samples, _ := filepath.Glob("testdata/release-*.zip")
	if len(samples) == 0 {
		t.Fatal("there is no sample")
	}
	// They mostly wait, so together they take the place of one parallel test.
	t.Parallel()
	var all sync.WaitGroup
	defer all.Wait()
	for _, path := range samples {
		one := func(t *testing.T) {
			sample, err := zip.OpenReader(path)
			must(t, err)
			defer sample.Close()
			dir := t.TempDir()
			must(t, os.CopyFS(dir, sample))
			text, err := fs.ReadFile(sample, "release.json")
			must(t, err)
			var r release
			must(t, json.Unmarshal(text, &r))
			if path == "testdata/release-f8b9c46.zip" {
				r.Contents.leaveOutRetracted()
			}
			test(t, dir, r)
		}
		all.Go(func() { t.Run(filepath.Base(path), one) })
	}
}

// ask returns readings, holes and answers. Listings are left out, since they gain fields.
func (r release) ask(t *testing.T, c *client.Client) contents {
	got := contentsOf(t, c, "m", sampleSpan)
	got.Machines, got.Readings.Inventory = nil, r.Contents.Readings.Inventory
	return got
}

func (r release) check(t *testing.T, c *client.Client) {
	r.Contents.Machines = nil
	r.Contents.checkThroughConversion(t, c, func() contents { return r.ask(t, c) })
	if r.Levels != nil && !slices.EqualFunc(levelsOf(t, c), r.Levels, sameSeries) {
		t.Error("the levels differ")
	}
	if r.Accounts != nil && !slices.EqualFunc(accountsOf(t, c), r.Accounts, sameSeries) {
		t.Error("the series differ")
	}
	if r.Reset == nil {
		return
	}
	left, err := c.Readings(t.Context(), client.Selection{Metric: r.Reset.Metric, From: r.Reset.From, To: r.Reset.To})
	must(t, err)
	if got, want := storedValues(left), storedValues(r.Reset); !slices.Equal(got, want) {
		t.Errorf("the machine that was reset has %v, and had %v", got, want)
	}
}

func TestEveryReleasesFoldersAndSpoolsOpenWhole(t *testing.T) {
	eachRelease(t, func(t *testing.T, dir string, r release) {
		cluster, err := localcluster.Start(localcluster.Config{Nodes: 3, Dir: dir, Args: []string{"--retention", "forever"}})
		must(t, err)
		t.Cleanup(func() { must(t, cluster.Stop()) })
		must(t, cluster.WaitReady(t.Context()))
		u := &upgrade{Cluster: cluster, t: t}
		c := u.client()
		waittest.Eventually(t, "all parts have format 3", func() bool {
			converted := slices.Equal(u.formats(), []byte{3})
			r.check(t, c)
			return converted || t.Failed()
		})

		self, err := os.Executable()
		must(t, err)
		fed := newFeeds(t, dir, cluster.URLs())
		fed.withSeries = r.Accounts != nil
		stop := fed.start(self, "--label", "rack=r2")
		if r.Unsent["summed"] != nil {
			// An unpacked spool is a copy, whose original may have taken more parts of the scrapes that were still open.
			whole := maps.Clone(r.Unsent)
			delete(whole, "summed")
			fed.awaitSaved(c, r.Began, whole)
			// Its sums wait until a sender has had its turn. Counts, which came with series, may then show them whole, or else the log names a mend.
			waittest.Within(t, 3*time.Minute, "the sums, or a mend", func() bool {
				fed.relayFlags = fed.mend()
				return fed.relayFlags != nil || fed.withSeries && fed.hasSaved(c, r.Began, "summed", r.Unsent["summed"])
			})
			if fed.relayFlags != nil {
				stop()
				fed.start(self, "--label", "rack=r2")
			}
		}
		fed.awaitSaved(c, r.Began, r.Unsent)
	})
}

// The samples' nodes were all running when they were killed, so two alone need the operator's word.
func TestEveryReleasesFoldersOpenBesideANodeThatStaysDown(t *testing.T) {
	eachRelease(t, func(t *testing.T, dir string, r release) {
		cluster, err := localcluster.Start(localcluster.Config{
			Nodes: 3, Dir: dir, Args: []string{"--retention", "forever", "--trust-disk"},
			Wrap: func(i int) []string { return map[int][]string{2: {"true"}}[i] },
		})
		must(t, err)
		t.Cleanup(func() { must(t, cluster.Stop()) })
		two := &localcluster.Cluster{Nodes: cluster.Nodes[:2]}
		must(t, two.WaitReady(t.Context()))
		r.Contents.Machines = nil
		r.Contents.check(t, "with two nodes", r.ask(t, (&upgrade{Cluster: two, t: t}).client()))
	})
}

func TestEveryReleasesBackupRestoresWhole(t *testing.T) {
	eachRelease(t, func(t *testing.T, dir string, r release) {
		backups := []string{"backup"}
		if r.Accounts != nil {
			backups = append(backups, "nights")
		}
		for _, backup := range backups {
			restored := &upgrade{Cluster: e2etest.StartProcesses(t), t: t, program: os.Args[0]}
			restored.run("restore", filepath.Join(dir, backup))
			restored.run("machines", "vouch", "--yes")
			r.check(t, restored.client())
		}
	})
}
