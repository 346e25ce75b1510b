package wire

// RetentionChange is the body of POST /v1/retention.
type RetentionChange struct {
	// Retention is a duration of at least a day, or "forever".
	Retention string `json:"retention"`
	// Confirm allows a shorter one. Without it, the error says what would be deleted.
	Confirm bool `json:"confirm,omitempty"`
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
