package model

// Digest returns what a hole adds to [Timeline.Digest].
func (h Hole) Digest() uint64 { return h.digest() }
