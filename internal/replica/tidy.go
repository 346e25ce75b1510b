package replica

// CheckpointSoon brings the next checkpoint forward.
func (set *Set) CheckpointSoon() { set.engine.CheckpointSoon() }

// MergeDays does the merges that a quiet day would bring.
func (set *Set) MergeDays() (err error) {
	set.enter(func() { err = set.engine.MergeDays() })
	return err
}
