package store

import "errors"

// pending is a file that is written with no lock held. The sweep leaves it alone until it is claimed or dropped.
type pending struct {
	newFile
	shard *Shard
}

// begin creates one. The caller holds s.work.
func (s *Shard) begin(day int64) (*pending, error) {
	f, err := s.create(s.fs, day)
	if err != nil {
		return nil, err
	}
	s.writing[f.fileName()] = true
	return &pending{f, s}, nil
}

// end closes the file, and makes it durable unless writing it has failed.
func (f *pending) end(err error) error {
	if err == nil {
		err = f.file.Sync()
	}
	err, f.file = errors.Join(err, f.file.Close()), nil
	return err
}

// claim precedes a manifest that may name the file. The caller holds s.work.
func (f *pending) claim() { delete(f.shard.writing, f.fileName()) }

// drop removes the file unless it has been claimed, and tells whether it has. The caller holds s.work.
func (f *pending) drop() bool {
	s := f.shard
	if !s.writing[f.fileName()] {
		return false
	}
	f.claim()
	if f.file != nil {
		_ = f.file.Close() // its bytes are not wanted
	}
	if !errors.Is(s.usable(), ErrClosed) { // or else the folder may be another's by now
		_ = s.fs.RemoveAll(f.path) // or else the next sweep does
	}
	return true
}

// rewrite makes one part of some that a day has, while flushes go on.
type rewrite struct {
	*pending
	old    []*part
	result *part
}

// beginRewrite returns its chore too, which lacks prepare and commit. The caller holds s.work.
func (s *Shard) beginRewrite(old []*part) (*rewrite, *Chore) {
	c := s.newChore(old)
	file, err := s.begin(old[0].day)
	if err != nil {
		c.prepare = func(func() error) error { return err }
		return nil, c
	}
	v := &rewrite{pending: file, old: old}
	c.tidy = func() {
		if v.drop() && v.result != nil {
			release([]*part{v.result})
		}
	}
	return v, c
}

func (v *rewrite) write(goOn func() error) (*content, error) {
	ids, err := sourcesIn(v.old)
	content := contentOf(v.old, ids, goOn)
	if err == nil {
		err = v.fill(v.shard.draft(content))
	}
	return content, v.end(err)
}

func (v *rewrite) replace() error {
	if !v.shard.holdsAll(v.old) {
		return errOvertaken
	}
	v.claim()
	return v.shard.commit(change{written: []*part{v.result}, remove: v.old})
}
