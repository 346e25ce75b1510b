package cli

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestVouchingEndsARestoresRefusals(t *testing.T) {
	o := newOperator(t)
	o.expect(0, "machines vouch --from 0 --yes", "Nothing to vouch for: no restore has left that time unknown.\n")
	restored := []wire.Span{{From: newYear + int64(client.Hour), To: newYear + int64(client.Day)}}
	if _, err := o.cluster.Client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Restored: restored}); err != nil {
		t.Fatal(err)
	}
	o.expectNote(exitUsage, "machines vouch --from 2026-01-01", "add --yes")
	o.expectNote(exitFailed, "query jobs"+fourHours, "machines vouch")
	o.run(0, "", "machines", "vouch", "--from", "2026-01-01", "--yes")
	o.expectNote(0, "query jobs"+fourHours, "")
	o.expectNote(exitFailed, "query jobs --from 2025-12-31", "machines vouch")
}
