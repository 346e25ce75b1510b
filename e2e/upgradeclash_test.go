package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

// An earlier agent does not wait for the restore, and declares its machine without what an administrator had changed.
func TestChangedMachinesOfAnEarlierProgramsAgentsAreRestoredWhole(t *testing.T) {
	earlier := needProgram(t, thirdProgram)
	self, err := os.Executable()
	must(t, err)
	old := &upgrade{Cluster: e2etest.StartProcesses(t), t: t, program: self}
	fresh := &upgrade{Cluster: e2etest.StartProcesses(t), t: t, program: self}
	dir, names := t.TempDir(), []string{"held", "moved", "reduced"}
	feed := func(u *upgrade) (stop func()) {
		var agents []*exec.Cmd
		for _, name := range names {
			agent := exec.Command(earlier, "agent", "--site", "ayr", "--machine", name, "--period", "1s", "--running-jobs", "echo 7",
				"--spool", filepath.Join(dir, name), "--url", strings.Join(u.URLs(), ","))
			agent.Stderr = t.Output()
			must(t, agent.Start())
			agents = append(agents, agent)
		}
		stop = sync.OnceFunc(func() {
			for _, agent := range agents {
				_, _ = agent.Process.Signal(syscall.SIGTERM), agent.Wait() // what it lost shows in the archive
			}
		})
		t.Cleanup(stop)
		return stop
	}
	isWhole := func(archive *client.Client, from int64) bool {
		a, err := archive.Query(t.Context(), client.Query{Metric: "running_jobs", From: from, To: from + 1000})
		return err == nil && a.Complete && a.Stored == 3 && a.Series[0].Lower[0] == 21
	}
	// awaitWhole returns a second after some time that has a reading of each machine.
	awaitWhole := func(u *upgrade, after int64) (from int64) {
		archive := u.client()
		waittest.Eventually(t, "all agents deliver", func() bool {
			from = model.Floor(time.Now().UnixMilli(), 1000) - 2000
			return from > after && isWhole(archive, from)
		})
		return from
	}

	stop := feed(old)
	first := awaitWhole(old, 0)
	at := model.Floor(time.Now().UnixMilli(), 1000) + 5000
	_, err = old.client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: "held", Term: 2, Since: &at, Streams: map[string]client.Stream{"running_jobs": {Hold: 3 * client.Second}}},
		{Name: "moved", Term: 2, Since: &at, Site: "troon"},
		{Name: "reduced", Streams: map[string]client.Stream{"load": {End: &at}}},
	}})
	must(t, err)
	changed, file := awaitWhole(old, at), filepath.Join(dir, "backup")
	old.run("backup", file)
	stop()
	feed(fresh)
	returned := awaitWhole(fresh, time.Now().UnixMilli())

	refused := fresh.command("restore", file, "--merge")
	if err := refused.Run(); err == nil || !strings.Contains(fmt.Sprint(refused.Stdout), "--one-machine") {
		t.Fatalf("without being told, the restore gives %v: %s", err, refused.Stdout)
	}
	fresh.run("restore", file, "--merge", "--one-machine", "*")
	fresh.run("machines", "vouch", "--yes")
	archive := fresh.client()
	for _, from := range []int64{first, changed, returned, awaitWhole(fresh, time.Now().UnixMilli())} {
		if !isWhole(archive, from) {
			t.Errorf("the second from %d is not whole; the machines were changed at %d", from, at)
		}
	}
	listing, err := archive.Machines(t.Context(), "")
	must(t, err)
	if slices.ContainsFunc(listing.Machines, func(m client.Machine) bool { return !slices.Contains(names, m.Name) }) {
		t.Errorf("a machine is split: %+v", listing.Machines)
	}
}
