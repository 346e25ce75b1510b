package backup

import (
	"errors"
	"fmt"
	"time"
)

// ErrOlderFirst refuses a backup that follows an older one without corrections. Nothing has been changed.
var ErrOlderFirst = errors.New("the newest backup must come first")

// checkOrder refuses to follow an older backup that has no corrections. A reset since then may have left no record, so nobody
// could tell which of its facts were dropped.
func (r *restorer) checkOrder() error {
	this := r.header.archive()
	for _, h := range r.lineage.Histories {
		before := h.Newest
		kin := !r.own && !r.foreign && (before.Archive == this || before.Archive == "" || this == "")
		if kin && 0 < before.Began && before.Began < r.header.Began && !before.Corrections && !r.NoResets {
			return fmt.Errorf("%w: this archive has the older backup of %s, whose format records no resets",
				ErrOlderFirst, time.UnixMilli(before.Began).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// hasLaterState tells whether the archive knows what became of the backup's machines: it is their own, or has had a newer
// backup of that restored. It also returns the time from which that state has their facts.
func (r *restorer) hasLaterState() (from int64, has bool) {
	for _, h := range r.lineage.Histories {
		if h.Newest.Archive == r.header.archive() && h.Newest.Began > r.header.Began {
			from, has = max(from, h.Newest.Horizon), true
		}
	}
	return from, has || r.own
}
