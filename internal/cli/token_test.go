package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestTokensFromInitToRevocation(t *testing.T) {
	dir := t.TempDir()
	var out strings.Builder
	if code := Main(t.Context(), []string{"init", dir}, &Console{Out: &out, Err: &out}); code != 0 {
		t.Fatal(&out)
	}
	credentials, err := auth.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("LACUNA_CA", filepath.Join(dir, auth.CAFile))
	o := operator{t, nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Credentials = credentials })}
	admin := " --token-file " + filepath.Join(dir, auth.AdminTokenFile)
	create := func(command string) string {
		secret, _ := o.run(0, "", strings.Fields("token create "+command+admin)...)
		return " --token " + secret
	}
	reader, ayr := create("grafana --role read"), create("ayr --role write --site ayr")
	apply := func(code int, site, token string) {
		t.Helper()
		o.run(code, `{"machines": [{"name": "m.`+site+`", "site": "`+site+`", "streams": {"jobs": {"period": "30s"}}}]}`, strings.Fields("machines apply -"+token)...)
	}
	apply(0, "ayr", ayr)
	apply(exitFailed, "bude", ayr)
	apply(exitFailed, "bude", reader)
	o.expectNote(exitFailed, "status", "needs a token")
	o.expectNote(0, "status"+reader, "")
	o.expectNote(exitFailed, "status"+ayr, "forbidden")
	o.expectNote(exitFailed, "token create mine --role admin"+ayr, "forbidden")
	o.expectNote(exitFailed, "node drain n1"+reader, "forbidden")
	o.expectNote(exitFailed, "token create grafana --role read"+admin, "exists")
	o.expectNote(exitFailed, "token create all --role write"+admin, "named sites")
	o.expectNote(exitFailed, "token revoke "+credentials.FirstAdmin().Name+admin, "only admin token")

	// A site sees, closes and retires its own machines, and no others.
	past := func(site string) string {
		return `{"name": "old.` + site + `", "site": "` + site +
			`", "start": 1767225600000, "streams": {"jobs": {"period": "1h"}}}`
	}
	o.run(0, `{"machines": [`+past("ayr")+","+past("bude")+`]}`, strings.Fields("machines apply - --backdate"+admin)...)
	const hour = " jobs --from 2026-01-01 --to 2026-01-01T01:00 --over count --require-complete"
	o.expectNote(exitIncomplete, "query"+hour+ayr, "limited to ayr")
	o.expectNote(exitFailed, "machines close old.bude --yes"+ayr, "no machine is named")
	o.expectNote(0, "machines close old.ayr --through 2026-01-02 --yes"+ayr, "")
	o.expectNote(0, "query"+hour+ayr, "limited to ayr")
	o.expectNote(0, "machines retire --silent-for 1d --at last --yes"+ayr, "")
	silent, _ := o.run(0, "", strings.Fields("machines silent --for 1d"+reader)...)
	if strings.Contains(silent, "ayr") ||
		!strings.Contains(silent, "old.bude") {
		t.Errorf("after ayr has retired its silent machines, these are left:\n%s", silent)
	}
	o.expectNote(exitFailed, "backup "+filepath.Join(dir, "part.backup")+ayr, "limited to sites")

	o.expectNote(exitUsage, "token create late --role read --expires 2026-01-01"+admin, "not in the future")
	passing := create("passing --role admin --expires 1h")
	o.expectNote(0, "status"+passing, "")
	o.expectNote(exitFailed, "token revoke "+credentials.FirstAdmin().Name+passing, "only admin token")

	o.expectNote(0, "token revoke grafana"+admin, "Revoked")
	o.expectNote(exitFailed, "status"+reader, "revoked")
	if list, _ := o.run(0, "", strings.Fields("token list"+admin)...); strings.Contains(list, "grafana") || !strings.Contains(list, "ayr") || strings.Contains(list, "lacuna_") {
		t.Errorf("token list printed:\n%s", list)
	}
}

func TestAnEmptyListOfSitesIsNotAll(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := auth.Init(dir, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := auth.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Credentials = credentials })
	flags := Connection{URL: []string{cluster.URL(0)}, CA: filepath.Join(dir, auth.CAFile)}
	flags.TokenFile = filepath.Join(dir, auth.AdminTokenFile)
	archive, err := flags.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	_, err = archive.CreateToken(t.Context(), client.Token{Name: "guest", Role: "read", Sites: []string{}})
	if err == nil || !strings.Contains(err.Error(), `"sites" is empty`) {
		t.Errorf("got %v", err)
	}
}
