package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestTheCAIsChangedWhileServing(t *testing.T) {
	t.Parallel()
	operator, folders := t.TempDir(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	issue := func(args ...string) {
		var said strings.Builder
		console := &cli.Console{Out: io.Discard, Err: &said}
		if cli.Main(t.Context(), append([]string{"init", operator}, args...), console) != 0 {
			t.Fatal(said.String())
		}
	}
	handOut := func(nodes ...int) {
		file, err := os.ReadFile(filepath.Join(operator, auth.NodeFile))
		must(t, err)
		for _, i := range nodes {
			must(t, vfs.WriteFile(vfs.OS, filepath.Join(folders[i], auth.NodeFile), file))
		}
	}
	issue()
	handOut(0, 1, 2)
	c := nodetest.Start(t, 3, func(cfg *node.Config) {
		var err error
		cfg.Credentials, err = auth.Load(folders[cfg.Name[1]-'1'])
		must(t, err)
	})
	flags := cli.Connection{
		URL: c.URLs()[:1], CA: filepath.Join(operator, auth.CAFile),
		TokenFile: filepath.Join(operator, auth.AdminTokenFile),
	}
	archive, err := flags.Client()
	must(t, err)
	defer archive.Close()
	fleet(t, archive, 1)

	// await writes until the status shows some nodes in service, and some warning of as many.
	written := int64(0)
	await := func(ready int, warning string, warned int) {
		t.Helper()
		waittest.Eventually(t, fmt.Sprint(ready, " nodes are ready, and ", warned, " are ", warning), func() bool {
			written++
			result, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{runOf(0, written, 1)}})
			if must(t, err); len(result.Refused) > 0 {
				t.Fatal(result.Refused)
			}
			state, err := archive.Cluster(t.Context())
			must(t, err)
			serving := slices.DeleteFunc(state.Nodes, func(n client.Node) bool { return n.State == "down" })
			return len(serving) == ready && strings.Count(strings.Join(state.Warnings, " "), warning) == warned
		})
	}
	issue("--change-ca", "add")
	handOut(0, 1, 2)
	await(3, "at the step add", 3)

	issue("--change-ca", "switch")
	handOut(0, 1)
	await(3, "at the step switch", 2)

	// The third node stays behind, as one with a stolen key would. Its open connections must end.
	issue("--change-ca", "drop")
	handOut(0, 1)
	await(2, "at the step", 0)

	handOut(2)
	await(3, "at the step", 0)
}
