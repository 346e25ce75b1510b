package wire

// Backdating is the body of POST /v1/backdating.
type Backdating struct {
	// Span becomes [Times.Backdating]. With zero, only administrators may backdate.
	Span *Duration `json:"span"`
}

// MaybeDouble is the label of a machine that may be the very one whose name it wanted. Only an administrator may give it a past.
const MaybeDouble = "maybe_double"
