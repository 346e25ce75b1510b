package wire

// Times is the reply to GET /v1/time.
type Times struct {
	// Now is the time by the nodes' clocks.
	Now int64 `json:"now"`
	// Horizon is the beginning of the oldest kept day; zero if nothing expires.
	Horizon int64 `json:"horizon,omitempty"`
	// Archive is the archive's id. One that was founded anew has another, also if it holds a backup of the first.
	Archive string `json:"archive,omitempty"`
	// Features is the set of features that is on. Nodes that know no more than the second do not say.
	Features int `json:"features,omitzero"`
}

const (
	// SoonAfter is how far ahead a fact may lie and still pass for one of the present, in milliseconds. Clocks differ.
	SoonAfter = int64(5 * Second)
	// PlannedAhead is how far ahead an end may lie, and a start or a since that an administrator gives, in milliseconds.
	PlannedAhead = int64(90 * Day)
)
