package query

import (
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// checkRemembered refuses a selection that machines may match which had expired before a backup
// was made, and so were not restored. See [inventory.Snapshot.Forgotten].
func checkRemembered(s wire.Selection, matchers inventory.Matchers, snapshot *inventory.Snapshot) error {
	for _, span := range snapshot.Forgotten() {
		if s.From < span.To && span.From < s.To && !snapshot.NamesKnownMachines(matchers) {
			return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
				"the range reaches before %s, into days that had expired when the restored backup was made, so their "+
					"machines are not all known: begin at %d or later, restore an older backup too, "+
					"or see lacuna machines vouch",
				time.UnixMilli(span.To).UTC().Format(time.RFC3339), span.To)
		}
	}
	return nil
}
