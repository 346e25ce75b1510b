package node

// CheckpointSoon brings the next checkpoint forward. It lets a test choose how facts are cut into files.
func (n *Node) CheckpointSoon() {
	if r := n.replica.Load(); r != nil {
		r.CheckpointSoon()
	}
}

// MergeDays does, for a test, the merges that a quiet day would bring.
func (n *Node) MergeDays() error {
	if r := n.replica.Load(); r != nil {
		return r.MergeDays()
	}
	return nil
}
