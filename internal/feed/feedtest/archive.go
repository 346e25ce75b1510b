package feedtest

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// ArchiveID returns the id of an archive.
func ArchiveID(t testing.TB, archive *client.Client) string {
	t.Helper()
	cluster, err := archive.CurrentCluster(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return cluster.Lineage.ID
}

// NoRestore tells an archive that no backup of a lost one will come, so that its spools go on. It vouches at once.
func NoRestore(t testing.TB, archive *client.Client, lost string) {
	t.Helper()
	for _, d := range []client.Declaration{{NoRestoreOf: []string{lost}}, {Confirmed: []client.Span{{To: client.MaxTime}}}} {
		d.Backdate, d.Machines = true, []client.Machine{}
		if _, err := archive.Declare(t.Context(), d); err != nil {
			t.Fatal(err)
		}
	}
}
