package wire

// The causes for which readings are missing, or bounds are infinite.
const (
	CauseNoLimit = "no_limit"
	CauseToken   = "token"
	CauseLink    = "link"
	CauseSilent  = "silent"
	CauseBacklog = "backlog"
	CauseGap     = "gap"
	CauseLost    = "lost"
	CauseNoHold  = "no_hold"
	CauseNotDue  = "not_due"
)

// MaxBlamed is how many sites, and how many machines, a [Cause] names.
const MaxBlamed = 10

// Why is the reply to GET /v1/why: what keeps the bounds on a metric's mean total in a range apart.
type Why struct {
	Metric    string `json:"metric"`
	From      int64  `json:"from"`
	To        int64  `json:"to"`
	Inventory uint64 `json:"inventory"`
	// Causes is empty if nothing is missing. [CauseNoLimit] comes first, and then the greatest share.
	Causes []Cause `json:"causes"`
	// Unheard names the nodes that could not say which sites they hear. Such a site may pass for one without a link.
	Unheard []string `json:"unheard,omitempty"`
}

// Cause is one reason why an answer is wide.
type Cause struct {
	Cause string `json:"cause"`
	// Share is its part of the width. If that is infinite, the share of [CauseNoLimit] is 1, and the others divide the time in holes.
	Share float64 `json:"share"`
	// MachineCount counts its machines. Sites and Machines name those with the greatest shares.
	MachineCount int      `json:"machine_count"`
	Sites        []string `json:"sites"`
	Machines     []string `json:"machines"`
	// What describes the cause, Who can act on it, and Mend says how.
	What string `json:"what"`
	Who  string `json:"who"`
	Mend string `json:"mend"`
}
