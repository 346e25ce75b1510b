package inventory

import (
	"fmt"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// FollowRetentionFlags returns the change that NoteRetentionFlags calls for, or nil. A flag that lengthens
// the retention is a decision like any other.
func (s *Snapshot) FollowRetentionFlags(flags map[string]int64) *Change {
	c := s.Next()
	switch c.Cluster = s.NoteRetentionFlags(flags); {
	case c.Cluster == nil:
		return nil
	case c.Cluster.Retention != s.KeptFor():
		c.Horizon = s.horizonFor(c.Cluster)
		return s.Decide(c, RetentionSubject, 0)
	}
	return c
}

// horizonFor returns the horizon once a cluster has another retention. While no machine has ever been declared, nothing
// has expired, so the days that a longer one adds are kept.
func (s *Snapshot) horizonFor(next *placement.Cluster) int64 {
	gained := next.KeptFor() - s.KeptFor()
	if s.Version > 0 || !s.ExpiresLate || s.Horizon == placement.NoHorizon || gained <= 0 {
		return s.Horizon
	}
	if s.Horizon-gained < model.Day {
		return placement.NoHorizon
	}
	return model.Floor(s.Horizon-gained, model.Day)
}

// SetRetention returns the change to another retention, or nil if it is set already. Without a
// confirmation, it refuses a shorter one and says what that would delete, going by the members' clocks.
func (s *Snapshot) SetRetention(retention int64, confirmed bool, clocks []int64) (*Change, error) {
	if retention == s.Retention {
		return nil, nil
	}
	c := s.Next()
	c.Cluster = s.Clone()
	c.Cluster.Retention = retention
	c.Horizon = s.horizonFor(c.Cluster)
	if confirmed || retention >= s.KeptFor() {
		return c, nil
	}
	return nil, wire.Errorf(http.StatusConflict, wire.CodeUnconfirmed, "shortening the retention from %s to %s %s",
		placement.SpellRetention(s.KeptFor()), placement.SpellRetention(retention), s.describeLoss(c.Cluster.AgreedHorizon(clocks)))
}

func (s *Snapshot) describeLoss(horizon int64) string {
	const remedy = "; it needs a confirmation"
	from := horizon
	for m := range s.Machines() {
		for i := range m.Streams {
			from = min(from, m.Streams[i].Start)
		}
	}
	if from = max(from, s.Horizon); from >= horizon {
		return "deletes nothing today, but more than before from then on" + remedy
	}
	from = model.Floor(from, model.Day)
	return fmt.Sprintf("deletes, for good, all readings from %s to %s (%d days) and %d retired machines%s",
		spellDay(from), spellDay(horizon-1), (horizon-from)/model.Day, len(s.Expire(horizon).Dropped), remedy)
}

func spellDay(t int64) string { return time.UnixMilli(t).UTC().Format(time.DateOnly) }

// ExpiredAt returns the earliest time at which the horizon can have been set, or 0 if that is not known.
func (s *Snapshot) ExpiredAt() int64 {
	if s.Horizon == placement.NoHorizon || s.KeptFor() == placement.KeepForever {
		return 0
	}
	return s.Horizon + s.KeptFor() + model.Day
}
