package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
)

func needEarlierProgram(t *testing.T) string {
	if *earlierProgram == "" {
		t.Skip("runs only with -upgrade-from")
	}
	return *earlierProgram
}

func TestAnAgentOfAnEarlierProgramFeedsThisOne(t *testing.T) {
	earlier := needEarlierProgram(t)
	feedThrough(t, startProcesses(t), earlier, earlier)
}

func TestASpoolOfAnEarlierProgramOpensWhole(t *testing.T) {
	feedThrough(t, startProcesses(t), needEarlierProgram(t), os.Args[0])
}

// feedThrough runs one agent with a link, again without, and then another with a link. The agent measures a
// counter, so a reading that the spool loses shows as a number that is missing.
func feedThrough(t *testing.T, c *localcluster.Cluster, first, second string) {
	dir, began := t.TempDir(), time.Now().UnixMilli()
	tally := filepath.Join(dir, "tally")
	measured := func() int {
		text, _ := os.ReadFile(tally) // absent before the first measurement
		return len(text)
	}
	archive, err := client.New(client.Config{URLs: c.URLs()})
	must(t, err)
	defer archive.Close()
	stored := func(values ...int) func() bool {
		return func() bool {
			found, err := archive.Readings(t.Context(), client.Selection{
				Metric: "running_jobs", From: began - 60_000, To: time.Now().UnixMilli() + 60_000})
			if err != nil {
				return false
			}
			times := map[int]int{}
			for _, source := range found.Sources {
				for _, run := range source.Runs {
					for _, v := range run.Values {
						times[int(v)]++
					}
				}
			}
			for _, v := range values {
				if times[v] != 1 {
					return false
				}
			}
			return len(times) > 0
		}
	}
	run := func(program, url, until string, done func() bool) {
		agent := exec.Command(program, "agent", "--site", "ayr", "--machine", "m1", "--period", "1s", "--url", url,
			"--spool", filepath.Join(dir, "spool"), "--running-jobs", "echo >>"+tally+"; wc -c <"+tally)
		agent.Stderr = t.Output()
		must(t, agent.Start())
		defer func() { _, _ = agent.Process.Signal(syscall.SIGTERM), agent.Wait() }()
		waittest.Eventually(t, until, done)
	}
	urls := strings.Join(c.URLs(), ",")
	run(first, urls, "a reading is saved", stored())
	must(t, c.Stop())
	before := measured()
	run(first, urls, "the agent measures without a link", func() bool { return measured() >= before+4 })
	for _, n := range c.Nodes {
		must(t, n.Restart())
	}
	must(t, c.WaitReady(t.Context()))
	run(second, urls, "what was spooled is saved once", stored(before+1, before+2, before+3))
	next := measured() + 2
	run(second, urls, "new readings are saved", func() bool { return stored(next)() || stored(next+1)() })
}

func TestABackupOfAnEarlierProgramRestoresWhole(t *testing.T) {
	old := loadedBy(t, needEarlierProgram(t))
	file := filepath.Join(t.TempDir(), "backup")
	old.run("backup", file)
	restored := &upgrade{Cluster: startProcesses(t), t: t, program: os.Args[0], loaded: old.loaded}
	restored.run("restore", file)
	restored.run("machines", "vouch", "--yes")
	old.before.check(t, "after the restore", restored.contents())
}
