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

// MachineReset is the body of POST /v1/machines/reset.
type MachineReset struct {
	Name string `json:"name"`
	// KeepPast changes nothing, since every reset does that. A node of an earlier version would delete all of the
	// machine's readings, and refuses a request that has this field.
	KeepPast *bool `json:"keep_past,omitempty"`
}
