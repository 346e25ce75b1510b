package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// These follow the procedures of docs/reference/security.md and docs/troubleshooting.md, and the check of docs/reference/backup.md.

// initIn runs lacuna init, and returns the flags of an administrator.
func (o operator) initIn(dir string) (admin string) {
	o.Helper()
	var out strings.Builder
	if code := Main(o.Context(), []string{"init", dir}, &Console{Out: &out, Err: &out}); code != 0 {
		o.Fatal(&out)
	}
	return " --ca " + filepath.Join(dir, auth.CAFile) + " --token-file " + filepath.Join(dir, auth.AdminTokenFile)
}

// secure makes credentials in an empty folder, stops all nodes, and starts them with those.
func (o operator) secure() (dir, admin string) {
	o.Helper()
	dir = o.TempDir()
	admin = o.initIn(dir)
	for i := range 3 {
		o.cluster.Stop(i)
	}
	for i := range 3 {
		credentials, err := auth.Load(dir)
		if err != nil {
			o.Fatal(err)
		}
		o.cluster.Config(i).Credentials = credentials
		o.cluster.Start(i)
	}
	o.cluster.WaitReady()
	return dir, admin
}

// await repeats a command until it succeeds.
func (o operator) await(command string) {
	o.Helper()
	args := append(strings.Fields(command), "--url", strings.Join(o.cluster.URLs(), ","))
	waittest.Eventually(o.T, command, func() bool {
		var out strings.Builder
		return Main(o.Context(), args, &Console{Out: &out, Err: &out}) == 0
	})
}

func readText(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(text))
}

func TestSecuringAClusterAndLockingAThiefOut(t *testing.T) {
	t.Parallel()
	o, _, answer := backedUp(t)
	stolen, admin := o.secure()
	o.await("status" + admin)
	o.expect(0, firstHour+admin, answer)
	o.says(exitFailed, firstHour+" --ca "+filepath.Join(stolen, auth.CAFile), "needs a token")
	made, _ := o.run(0, "", strings.Fields("token create thief --role admin"+admin)...)
	first := o.cluster.Config(0).Credentials.FirstAdmin().Name

	dir, admin := o.secure()
	o.await("status" + admin)
	o.expect(0, firstHour+admin, answer)
	for _, name := range []string{first, "thief"} {
		o.says(0, "token revoke "+name+admin, "Revoked")
	}
	for _, token := range []string{readText(t, stolen, auth.AdminTokenFile), made} {
		o.run(exitFailed, "", "status", "--ca", filepath.Join(dir, auth.CAFile), "--token", strings.TrimSpace(token))
	}
}

func TestReplacingALostAdminToken(t *testing.T) {
	t.Parallel()
	o := operator{t, nodetest.Start(t, 3)}
	dir, admin := o.secure()
	o.await("status" + admin)
	lost, name := readText(t, dir, auth.AdminTokenFile), o.cluster.Config(0).Credentials.FirstAdmin().Name
	if err := os.Remove(filepath.Join(dir, auth.AdminTokenFile)); err != nil {
		t.Fatal(err)
	}
	o.initIn(dir) // the nodes read node.pem from there
	o.await("status" + admin)
	o.says(0, "token revoke "+name+admin, "Revoked")
	o.says(exitFailed, "status --ca "+filepath.Join(dir, auth.CAFile)+" --token "+lost, "revoked")
	o.says(0, "status"+admin, "")
}

func TestTakingBackWithTheManualsOwnLine(t *testing.T) {
	t.Parallel()
	line := regexp.MustCompile(`echo '(.*take_back.*)' \| lacuna (.*)`).FindStringSubmatch(readText(t, "../../docs/reference/security.md"))
	if line == nil {
		t.Fatal("the manual has no such line")
	}
	o, _, answer := backedUp(t)
	o.run(0, `{"machines": [{"name": "n1", "retracted": {"jobs": [{"from": 1767225600000, "to": 1767229200000}]}}]}`, "machines", "apply", "-")
	if retracted, _ := o.run(0, "", strings.Fields(firstHour)...); retracted == answer {
		t.Fatal("the retraction has changed nothing")
	}
	o.run(0, strings.NewReplacer("n2.ayr", "n1", "running_jobs", "jobs").Replace(line[1]), strings.Fields(line[2])...)
	o.expect(0, firstHour, answer)
}

func TestConfirmingClocksThatWereSetRight(t *testing.T) {
	t.Parallel()
	var behind atomic.Int64
	behind.Store(int64(400 * 24 * time.Hour))
	o := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	})}
	const machine = `{"machines": [{"name": "n1", "site": "ayr", "streams": {"jobs": {"period": "1h"}}}]}`
	o.run(0, machine, "machines", "apply", "-")
	o.says(exitFailed, "clock confirm --yes", "clock")
	behind.Store(0)
	waittest.Eventually(t, "the status tells of the jump", func() bool {
		out, notes := o.run(0, "", "status")
		return strings.Contains(out+notes, "lacuna clock confirm")
	})
	o.says(exitUsage, "clock confirm", "--yes")
	o.await("clock confirm --yes")
	o.run(0, strings.Replace(machine, "n1", "n2", 1), "machines", "apply", "-")
}

func TestCheckingABackupWithoutACluster(t *testing.T) {
	t.Parallel()
	o, file, _ := backedUp(t)
	for i := range 3 {
		o.cluster.Stop(i)
	}
	o.says(0, "restore "+file+" --check", "5 readings")
	if err := os.Truncate(file, 100); err != nil {
		t.Fatal(err)
	}
	o.says(exitFailed, "restore "+file+" --check", "")
}
