package query

import (
	"context"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// copying marks the context of a request for readings as they are stored. A backup, and an operator who is to vouch
// for a restore, need those whatever is in doubt, so they get them as incomplete.
type copying struct{}

// checkRemembered refuses a selection that a restore leaves in doubt. See [catalog.Recovery].
func checkRemembered(ctx context.Context, s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot) error {
	doubt, found := snapshot.LastDoubt(s.Metric, matchers, wire.Span{From: s.From, To: s.To})
	if inDoubt, copies := ctx.Value(copying{}).(*bool); copies {
		*inDoubt, found = found, false
		for _, span := range snapshot.Forgotten() {
			if s.From < span.To && span.From < s.To && !snapshot.NamesKnownMachines(matchers) {
				doubt, found = catalog.Doubt{Span: span, Forgotten: true}, true
			}
		}
	}
	until := time.UnixMilli(doubt.To).UTC().Format(time.RFC3339)
	switch {
	case !found:
		return nil
	case doubt.To == wire.MaxTime:
		return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
			"a restore has yet to declare some of its machines: wait for it, or run it again if it has stopped")
	case doubt.Forgotten:
		return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
			"the range reaches before %s, into days that had expired when the restored backup was made, so their "+
				"machines are not all known: begin at %d or later, restore an older backup too, "+
				"or see lacuna machines vouch", until, doubt.To)
	}
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"the range reaches before %s, into restored time, and the backup lacks the machines and retractions that came "+
			"after it: begin at %d or later, or declare those again and run lacuna machines vouch", until, doubt.To)
}
