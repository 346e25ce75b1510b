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
}

// ErrNoReset refuses a reset.
var ErrNoReset = Errorf(409, CodeConflict, "a machine cannot be reset, since that could lose its saved readings")
