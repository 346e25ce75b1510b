package cli

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// These follow the procedures of docs/reference/backup.md and docs/operations.md.

const firstHour = `query jobs --over avg --match {site="ayr"} --from 2026-01-01T00:00:00Z --to 2026-01-01T01:00:00Z --format csv`

// backedUp returns an archive, its backup, and its answer about the first hour.
func backedUp(t *testing.T) (o operator, file, answer string) {
	o, file = newOperator(t), filepath.Join(t.TempDir(), "monday.backup")
	o.run(0, "", "backup", file)
	answer, _ = o.run(0, "", strings.Fields(firstHour)...)
	return o, file, answer
}

func (o operator) says(code int, command, want string) {
	o.Helper()
	if out, notes := o.run(code, "", strings.Fields(command)...); !strings.Contains(out+notes, want) {
		o.Errorf("%s said %q, want %q", command, out+notes, want)
	}
}

func TestRecoveringFromALostCluster(t *testing.T) {
	t.Parallel()
	_, file, answer := backedUp(t)
	fresh := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 90 * 24 * time.Hour })}
	fresh.says(0, "retention set forever", "")
	fresh.run(0, strings.ReplaceAll(twoMachines, `"start": 1767225600000,`, ""), "machines", "apply", "-")
	fresh.says(exitFailed, "restore "+file, "add --merge")
	fresh.says(0, "restore --merge "+file, "lacuna machines vouch --yes")
	fresh.says(exitFailed, firstHour, "lacuna machines vouch")
	fresh.says(0, "status", "lacuna machines vouch")
	listing, _ := fresh.run(0, "", "machines", "--format", "json")
	fresh.run(0, listing, "machines", "apply", "-")
	rows := filepath.Join(t.TempDir(), "later.csv")
	if err := os.WriteFile(rows, []byte("time,value\n2026-01-01T00:00:00Z,3\n2026-01-01T01:00:00Z,3\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	fresh.says(0, "import --metric jobs --machine n2 --site bude --period 1h "+rows, "")
	fresh.says(exitUsage, "machines vouch", "add --yes")
	fresh.says(0, "machines vouch --yes", "Vouched for")
	fresh.expect(0, firstHour, answer)
	fresh.says(0, "restore "+file, "Restored 5 readings")
	fresh.expect(0, firstHour, answer)
	fresh.says(0, "backup --overwrite "+file, "Backed up 7 readings")
}

func TestARetentionThatWasLengthenedTooLateFailsTheRestore(t *testing.T) {
	t.Parallel()
	_, file, _ := backedUp(t)
	fresh := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 48 * time.Hour })}
	fresh.says(0, "restore --skip-expired "+file, "LEFT OUT 5 readings")
	fresh.says(0, "retention set forever", "")
	fresh.says(exitFailed, "restore "+file, "start a new cluster")
	fresh.says(exitFailed, "restore --skip-expired "+file, "keep the backup")
}

func TestARestoreThatTheHorizonWouldCutChangesNothing(t *testing.T) {
	t.Parallel()
	old, file, _ := backedUp(t)
	nights, later := t.TempDir(), filepath.Join(t.TempDir(), "later")
	old.says(0, "backup "+nights, "")
	piped, _ := old.run(0, "", "backup", "-")
	young := operator{t, nodetest.Start(t, 3)}
	young.run(0, `{"machines": [{"name": "young", "site": "ayr", "streams": {"jobs": {"period": "1h"}}}]}`, "machines", "apply", "-")
	young.says(0, "backup "+later, "")

	fresh := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 48 * time.Hour })}
	for _, places := range []string{file, nights, "--merge " + later + " " + file, "--merge " + later + " " + nights} {
		fresh.says(exitFailed, "restore "+places, "Nothing was changed: run lacuna retention set")
	}
	fresh.run(exitFailed, piped, "restore", "-")
	fresh.says(0, "retention set forever", "")
	fresh.says(0, "restore "+file, "Restored 5 readings")
}

func TestCopyingAnArchiveThatGoesOn(t *testing.T) {
	t.Parallel()
	old, fresh := newOperator(t), operator{t, nodetest.Start(t, 3)}
	for range 2 {
		file, _ := old.run(0, "", "backup", "-")
		fresh.run(0, file, "restore", "-")
		_, err := old.cluster.Client().Write(t.Context(), &client.Write{
			Runs: []client.Run{{Machine: "n2", Metric: "jobs", Seq: 1, Time: newYear, Values: []float64{3}}},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	fresh.says(0, "machines vouch --yes", "Vouched for")
	want, _ := old.run(0, "", strings.Fields("readings jobs"+fourHours)...)
	fresh.expect(0, "readings jobs"+fourHours, want)
}

func TestRestoringAfterTwoLostDisks(t *testing.T) {
	t.Parallel()
	o, file, answer := backedUp(t)
	for i := 1; i < 3; i++ {
		o.cluster.Wipe(i)
	}
	for i := 1; i < 3; i++ {
		o.cluster.Start(i)
	}
	waittest.Eventually(t, "the shards stop", func() bool {
		err := o.cluster.Client(1).Ready(t.Context())
		return err != nil && strings.Contains(err.Error(), "--trust-disk")
	})
	for i := range 3 {
		o.cluster.Stop(i)
		o.cluster.Config(i).TrustDisk = true
		o.cluster.Start(i)
	}
	o.cluster.WaitReady()
	o.says(0, "restore "+file, "Restored 5 readings")
	o.expect(0, firstHour, answer)
}

func TestABackupReplacesNoneOfAnotherArchive(t *testing.T) {
	t.Parallel()
	old, file, _ := backedUp(t)
	before, _ := os.ReadFile(file)
	empty := operator{t, nodetest.Start(t, 3)}
	empty.says(exitFailed, "backup --overwrite "+file, "another archive")
	empty.says(exitFailed, fmt.Sprintf("backup --overwrite %s --url %s", file, old.cluster.URL(0)), "archive")
	if after, err := os.ReadFile(file); err != nil || !bytes.Equal(before, after) {
		t.Errorf("the file has changed: %v", err)
	}
}

func TestABackupReplacesNoneOfTheFirstFormatThatWasNotRestored(t *testing.T) {
	t.Parallel()
	before, err := os.ReadFile("../feed/backup/testdata/format1.backup")
	file := filepath.Join(t.TempDir(), "nightly")
	if err := errors.Join(err, os.WriteFile(file, before, 0o600)); err != nil {
		t.Fatal(err)
	}
	o := newOperator(t)
	o.says(exitFailed, "backup --overwrite "+file, "another archive")
	fresh := operator{t, nodetest.Start(t, 3)}
	fresh.says(0, "restore "+file, "Restored")
	fresh.says(0, "machines vouch --yes", "Vouched")
	fresh.says(0, "backup --overwrite "+file, "Backed up")
}

func TestABackupReplacesNoneWhoseRestoreIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	_, file, _ := backedUp(t)
	before, _ := os.ReadFile(file)
	fresh := operator{t, nodetest.Start(t, 3)}
	fresh.run(exitFailed, string(before[:len(before)-1]), "restore", "-")
	fresh.says(exitFailed, "backup --overwrite "+file, "lacuna machines vouch")
	if after, err := os.ReadFile(file); err != nil || !bytes.Equal(before, after) {
		t.Errorf("the file has changed: %v", err)
	}
	fresh.says(0, "backup "+file+".own", "Backed up")
	fresh.says(0, "backup --overwrite "+file+".own", "Backed up")
}

func TestTheFirstVersionGetsNoReadingsThatItWouldBackUpAsTrue(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	o.run(0, fmt.Sprintf(`{"machines": [{"name": "n1", "retracted": {"jobs": [{"from": %d, "to": %d}]}}]}`, newYear, newYear+1),
		"machines", "apply", "-")
	for from, want := range map[int64]int{newYear: http.StatusBadRequest, newYear + int64(client.Hour): http.StatusOK} {
		target := fmt.Sprintf("%s/v1/readings?metric=jobs&from=%d&to=%d", o.cluster.URL(0), from, newYear+int64(client.Day))
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		req.Header.Set("Accept", wire.MediaType)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if _ = resp.Body.Close(); resp.StatusCode != want {
			t.Errorf("from %d: got %d, want %d", from, resp.StatusCode, want)
		}
	}
}

func TestRestoringSeveralBackupsBesideAClash(t *testing.T) {
	t.Parallel()
	old, monday, answer := backedUp(t)
	tuesday := filepath.Join(t.TempDir(), "tuesday.backup")
	old.run(0, `{"machines": [{"name": "n1", "streams": {"jobs": {"max": 1000}}}]}`, "machines", "apply", "-")
	old.run(0, "", "backup", tuesday)
	fresh := operator{t, nodetest.Start(t, 3)}
	fresh.run(0, `{"machines": [{"name": "n1", "site": "troon", "streams": {"jobs": {"period": "1m"}}}]}`, "machines", "apply", "-")
	both := "restore --merge " + monday + " " + tuesday
	fresh.says(exitUsage, both+" -", "restore it by itself")
	fresh.says(exitFailed, both, tuesday+`: the archive has 1 of the backup's machines otherwise, such as "n1". Nothing was changed: add --one-machine`)
	fresh.says(exitFailed, both+" --one-machine n1 --two-machines n1", "leave one out")
	fresh.says(exitFailed, both+" --two-machines nl", "check the name")
	fresh.says(0, both+" --one-machine n1", "KEPT the archive's declaration of n1")
	fresh.says(0, "machines vouch --from now --yes", "are REFUSED until you vouch")
	fresh.says(exitFailed, firstHour, "lacuna machines vouch")
	fresh.says(0, firstHour+" --partial", "false")
	fresh.says(0, "machines vouch --yes", "Vouched for")
	fresh.says(0, firstHour, strings.SplitN(answer, "\n", 2)[0])
}

func TestSayingThatNoRestoreWillCome(t *testing.T) {
	t.Parallel()
	o, _, answer := backedUp(t)
	if waits, err := o.cluster.Client().Await(t.Context(), "lost", "ayr"); err != nil || !waits {
		t.Fatalf("got %v, %v", waits, err)
	}
	const mend = "machines vouch --no-restore-of lost --yes"
	o.says(exitFailed, firstHour, mend)
	o.says(0, "status", mend)
	o.says(0, "machines vouch --yes", mend)
	o.says(exitUsage, "machines vouch --no-restore-of lost", "Producers of 1 site wait")
	o.says(0, mend, "REFUSED until you vouch")
	o.says(exitFailed, firstHour, "lacuna machines vouch --yes")
	o.says(0, "machines vouch --yes", "Vouched for")
	o.expect(0, firstHour, answer)
}
