package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestARestoreAddsTheNightsThatTheLastOneLacks(t *testing.T) {
	t.Parallel()
	old, shelf := newOperator(t), t.TempDir()
	file := filepath.Join(t.TempDir(), "file")
	old.says(0, "backup "+file, "")
	moved := operator{t, nodetest.Start(t, 3)}
	moved.says(0, "restore "+file, "")
	moved.says(0, "machines vouch --yes", "")
	for o, machine := range map[operator]string{old: "only-old", moved: "only-new"} {
		o.run(0, `{"machines": [{"name": "`+machine+`", "site": "ayr", "streams": {"jobs": {"period": "1h"}}}]}`, "machines", "apply", "-")
	}
	old.says(0, "backup --overwrite "+file, "")
	moved.says(exitFailed, "backup --overwrite "+file, "has the machine only-old, which the archive lacks")
	old.says(0, "backup "+shelf, "")
	moved.says(0, "backup "+shelf, "")
	moved.says(0, "restore --check "+shelf, "LEFT OUT night") // that was never restored
	old.says(0, "backup "+shelf, "")
	fresh := operator{t, nodetest.Start(t, 3)}
	fresh.says(0, "restore "+shelf, "is needed too, since the last lacks the machine only-new")
	fresh.says(0, "machines", "only-old")
	fresh.says(0, "machines", "only-new")
}

func TestARestoreThatIsRunAgainGoesOnWithItsNight(t *testing.T) {
	t.Parallel()
	old, fresh, place := newOperator(t), operator{t, nodetest.Start(t, 3)}, t.TempDir()
	shelf := backup.Shelf{Store: objects.Folder(place)}
	night, err := backup.Copier{}.WriteNight(t.Context(), old.cluster.Client(), shelf, func(_, _ int64) {})
	if err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	steps := 0
	_, err = backup.Options{}.RestoreNight(ctx, fresh.cluster.Client(), shelf, night, func(_, _ int64) {
		if steps++; steps == 2 { // the machines are declared
			interrupt()
		}
	})
	if err == nil {
		t.Fatal("the restore was not interrupted")
	}
	fresh.says(0, "backup "+place, ": 0 readings")
	fresh.says(0, "restore "+place, "Restored 5 readings")
}

func TestARestoreRevivesNoRevokedToken(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := auth.Init(dir, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := auth.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	secured := func(cfg *node.Config) { cfg.Credentials = credentials }
	as := func(token string) string {
		return " --ca " + filepath.Join(dir, auth.CAFile) + " --token-file " + filepath.Join(dir, token)
	}
	old, first, second := operator{t, nodetest.Start(t, 3, secured)}, as(auth.AdminTokenFile), as("second")
	old.run(0, twoMachines, strings.Fields("machines apply - --backdate"+first)...)
	for name, role := range map[string]string{"second": "admin", "reader": "read"} {
		secret, _ := old.run(0, "", strings.Fields("token create "+name+" --role "+role+first)...)
		if err := os.WriteFile(filepath.Join(dir, name), []byte(secret), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	listed, _ := old.run(0, "", strings.Fields("token list --format csv"+first)...)
	name, _, _ := strings.Cut(strings.Split(listed, "\n")[1], ",")
	old.says(0, "token revoke "+name+second, "")
	old.says(0, "backup "+dir+"/plain"+as("reader"), "")
	old.says(0, "backup --with-tokens "+dir+"/nights/"+second, "")

	fresh := operator{t, nodetest.Start(t, 3, secured)}
	fresh.says(0, "restore "+dir+"/plain"+first, name+" works here")
	fresh.says(0, "restore "+dir+"/nights"+first, name+" was revoked before the backup, and WORKS AGAIN")
	fresh.says(0, "restore --with-tokens "+dir+"/nights"+first, "REVOKED the token "+name)
	fresh.says(exitFailed, "token list"+first, client.CodeUnauthorized)
	fresh.says(0, "machines vouch --yes"+second, "")
}
