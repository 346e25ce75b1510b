package wire

// LongestTop is how far back nodes remember who asked.
const LongestTop = 15 * Minute

// Top is the reply to GET /v1/top.
type Top struct {
	// Askers has those with the most work first.
	Askers []Usage `json:"askers"`
	// Slow has the newest first.
	Slow []SlowQuestion `json:"slow"`
	// Unheard names the nodes that the figures leave out.
	Unheard []string `json:"unheard,omitempty"`
}

// Asker is a token's name, and the user that its request has named, if any.
type Asker struct {
	Token string `json:"token"`
	User  string `json:"user,omitempty"`
}

// Usage is what an asker has lately had of the archive.
type Usage struct {
	Asker
	// Questions have ended. Of those, Refused got 429, Failed any other error, and Slow are in the log.
	Questions int64 `json:"questions"`
	Refused   int64 `json:"refused"`
	Failed    int64 `json:"failed"`
	Slow      int64 `json:"slow"`
	// WorkSeconds is how long cores have worked for it, on all nodes.
	WorkSeconds float64 `json:"work_seconds"`
	// Seconds is how long its questions took together, as in [SlowQuestion.Took].
	Seconds float64 `json:"seconds"`
	Bytes   int64   `json:"bytes"`
	// Running and Waiting are its questions at this moment. The latter wait for readings.
	Running int64 `json:"running"`
	Waiting int64 `json:"waiting"`
}

// SlowQuestion is an entry in a node's log of those.
type SlowQuestion struct {
	Asker
	// Time is when it ended.
	Time    int64  `json:"time"`
	Node    string `json:"node"`
	Address string `json:"address"`
	// Took leaves out the time that it waited for readings, or for its client.
	Took   Duration `json:"took"`
	Status int      `json:"status"`
	Path   string   `json:"path"`
	// Parameters are spelled for people, and cut if they are long.
	Parameters string `json:"parameters"`
}
