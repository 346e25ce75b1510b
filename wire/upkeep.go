package wire

import (
	"errors"
	"strings"
)

// RetentionChange is the body of POST /v1/retention.
type RetentionChange struct {
	// Retention is a duration of at least a day, or "forever".
	Retention string `json:"retention"`
	// Metric or Target makes it the retention of the streams or the targets of that name, which cannot be longer than the
	// cluster's. With "forever" they follow the cluster again.
	Metric *string `json:"metric,omitzero"`
	Target *string `json:"target,omitzero"`
	// Confirm allows a shorter one. Without it, the error says what would be deleted.
	Confirm bool `json:"confirm,omitempty"`
}

// Stream returns the name of the streams that the change is for, or none if it is for the cluster. An empty name is an
// error, so that a variable which was left unset cannot shorten the retention of everything.
func (c *RetentionChange) Stream() (string, error) {
	switch {
	case c.Metric != nil && c.Target != nil:
		return "", errors.New("give a metric or a target, and not both")
	case c.Target != nil:
		return TargetPrefix + strings.TrimPrefix(*c.Target, TargetPrefix), CheckName("the target", *c.Target)
	case c.Metric == nil:
		return "", nil
	case IsReplacement(*c.Metric):
		return "", errors.New("a replacement is kept for as long as its correction, and so for the cluster's retention")
	}
	return *c.Metric, CheckName("the metric", *c.Metric)
}

// ClockConfirmation is the body of POST /v1/clock.
type ClockConfirmation struct {
	// Now is the true time, to within a few minutes.
	Now int64 `json:"now"`
}

// Upgrade is the body of POST /v1/upgrade.
type Upgrade struct {
	Pauses Pauses `json:"pauses"`
}

// Pauses is an administrator's word on the pauses of streams whose earlier terms have expired. Those may have had a
// longer hold, of which no record is left.
type Pauses string

// Machines count as off in trusted pauses. Doubted ones are unknown.
const (
	TrustPauses Pauses = "trust"
	DoubtPauses Pauses = "doubt"
)

// MachineReset is the body of POST /v1/machines/reset.
type MachineReset struct {
	Name string `json:"name"`
	// KeepPast changes nothing, since every reset does that. A node of an earlier version would delete all of the
	// machine's readings, and refuses a request that has this field.
	KeepPast *bool `json:"keep_past,omitempty"`
}
