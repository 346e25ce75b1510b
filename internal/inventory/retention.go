package inventory

import (
	"fmt"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Retentions are in milliseconds.
const (
	// KeepForever is the Cluster.Retention of a cluster in which nothing expires.
	KeepForever = model.Forever
	// NoRetentionFlag is the Node.Retention of a node that was started without one.
	NoRetentionFlag = -1

	defaultRetention = 90 * model.Day
)

// RetentionFlag returns the retention that a node was started with, if any.
func (n Node) RetentionFlag() (_ int64, given bool) {
	if n.Retention == 0 {
		return KeepForever, true
	}
	return n.Retention, n.Retention != NoRetentionFlag
}

// KeptFor returns the retention. Until one is recorded, it is the longest that any member asks for.
func (c *Cluster) KeptFor() int64 {
	if c.Retention != 0 {
		return c.Retention
	}
	var longest int64
	for _, n := range c.Nodes {
		if flag, given := n.RetentionFlag(); given {
			longest = max(longest, flag)
		}
	}
	if longest == 0 {
		return defaultRetention
	}
	return longest
}

// NoteRetentionFlags returns the cluster with its retention recorded and its members' flags brought
// up to date, or nil if nothing changes. A flag can only lengthen the retention, and only when it is
// new, so one that was left in a unit file does not undo a confirmed change at each restart.
func (c *Cluster) NoteRetentionFlags(flags map[string]int64) *Cluster {
	next, changed := c.Clone(), c.Retention == 0
	next.Retention = c.KeptFor()
	for i := range next.Nodes {
		n := &next.Nodes[i]
		if flag, reported := flags[n.Name]; reported && flag != n.Retention {
			n.Retention, changed = flag, true
			if asked, given := n.RetentionFlag(); given {
				next.Retention = max(next.Retention, asked)
			}
		}
	}
	if !changed {
		return nil
	}
	return next
}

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
func (s *Snapshot) horizonFor(next *Cluster) int64 {
	gained := next.KeptFor() - s.KeptFor()
	if s.Version > 0 || !s.ExpiresLate || s.Horizon == NoHorizon || gained <= 0 {
		return s.Horizon
	}
	if s.Horizon-gained < model.Day {
		return NoHorizon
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
		SpellRetention(s.KeptFor()), SpellRetention(retention), s.describeLoss(c.Cluster.AgreedHorizon(clocks)))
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

// SpellRetention writes a retention as the flag takes it.
func SpellRetention(retention int64) string {
	if retention == KeepForever {
		return "forever"
	}
	return wire.Duration(retention).String()
}

// ParseRetention reads what SpellRetention writes.
func ParseRetention(text string) (int64, error) {
	if text == "forever" {
		return KeepForever, nil
	}
	d, err := wire.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%.60q is not a retention: write a duration such as 90d, or forever", text)
	}
	if d < wire.Day {
		return 0, fmt.Errorf("a retention of %v is under a day, and only whole days are dropped: "+
			"m means minutes, so write six months as 183d", d)
	}
	return int64(d), nil
}
