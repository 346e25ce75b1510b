package backup

import (
	"context"
	"errors"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/holds"
)

// The pauses of a stream without a hold are not trusted, and those of the first version's agent may be false. If the
// archive has given that stream a hold, writing them would make them count as time in which the machine was off.

var errUntrustedPauses = errors.New("it has pauses and no hold in the backup, but a hold in the archive, so its " +
	"readings are left out: add --trust-pauses if the machine was off in them, or restore into an empty archive")

// learnGainedHolds finds the holds that the archive has for the backup's streams that have none.
func (r *restorer) learnGainedHolds(ctx context.Context) error {
	var known map[string]terms
	for source, l := range r.lives {
		if l.hold != 0 || r.TrustPauses {
			continue
		}
		if known == nil {
			var err error
			if known, err = r.list(ctx, ""); err != nil {
				return err
			}
		}
		for _, m := range known[r.names[source.machine]] {
			if hold := m.Streams[source.metric].Hold; m.Term == source.term && hold != 0 {
				r.gainedHolds[source] = hold
			}
		}
	}
	return nil
}

// wouldGainTrust tells whether a source has pauses, from a time on, that only the archive's hold would vouch for.
func (r *restorer) wouldGainTrust(name sourceName, s *client.SourceReadings, from int64) bool {
	l, hold := r.lives[name], r.gainedHolds[name]
	from, to := max(from, l.begin), min(l.end, r.header.Began)
	return hold != 0 && holds.Pauses(s, client.Duration(l.period), hold, from, to) > 0
}
