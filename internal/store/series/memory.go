package series

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model/sizedcache"
)

// A few stored bytes may unpack to megabytes of series. So whoever unpacks them first takes their size from a [Room] or
// a [Memory]. See journal/weighed-series.md.

// Room is what the shards of a node share for unpacked series, outside requests. Nil has no limits.
type Room struct {
	free         atomic.Int64 // for dictionaries
	vocabularies *sizedcache.Cache[vocabularyID, *vocabulary]
	// Each is held by one job at a time: the check of a long list, the rewriting of files, and any other work on many series.
	check, rewrite, work chan struct{}
}

// NewRoom returns a room in which the dictionaries of heads and the vocabularies of bands may take so many bytes.
func NewRoom(bytes int64) *Room {
	r := &Room{check: make(chan struct{}, 1), rewrite: make(chan struct{}, 1), work: make(chan struct{}, 1)}
	share := bytes / 32
	r.vocabularies = sizedcache.New[vocabularyID, *vocabulary](share)
	r.free.Store(bytes - share)
	return r
}

func (r *Room) take(bytes int64) bool {
	if r != nil && r.free.Add(-bytes) < 0 {
		r.give(bytes)
		return false
	}
	return true
}

func (r *Room) give(bytes int64) {
	if r != nil {
		r.free.Add(bytes)
	}
}

// Memory is where a reader reserves what it is about to take.
type Memory interface {
	TryGrow(bytes int64) error
	Shrink(bytes int64)
}

// Turn returns the memory of a job that may not be refused, such as a flush or a repair. Such a job waits for
// any other that holds much, before it does so itself.
func (r *Room) Turn() Memory { return &turn{lock: cmp.Or(r, &noRoom).work} }

// LongTurn is Turn for a job that rewrites files, such as a merge. That may take minutes, so only its like wait for it.
func (r *Room) LongTurn() Memory { return &turn{lock: cmp.Or(r, &noRoom).rewrite} }

var noRoom Room

type turn struct {
	lock chan struct{}
	held int64
}

const muchHeld = 16 << 20

func (t *turn) TryGrow(bytes int64) error {
	t.Shrink(-bytes)
	return nil
}

func (t *turn) Shrink(bytes int64) {
	had := t.held > muchHeld
	t.held -= bytes
	switch needs := t.held > muchHeld; {
	case t.lock == nil || needs == had:
	case needs:
		t.lock <- struct{}{}
	default:
		<-t.lock
	}
}

// meter counts what a reader holds, and reserves it in steps. Its first refusal lasts until it is released.
type meter struct {
	// Memory must be set before any series are read on a node. It lasts over a Reset, which gives all back.
	Memory     Memory
	used, paid int64
	gathered   int   // what of that is for lanes
	most       int64 // if not 0, more for all else gives errTooMany
	refusal    error
}

const meterStep = 1 << 20

var errTooMany = errors.New("the span has too many series")

func (m *meter) take(bytes int) error {
	m.used += int64(bytes)
	switch owed := m.used - m.paid; {
	case m.refusal != nil:
	case m.most > 0 && m.used-int64(m.gathered) > m.most:
		m.refusal = errTooMany
	case owed >= meterStep:
		if m.Memory != nil {
			m.refusal = m.Memory.TryGrow(owed)
		}
		if m.refusal == nil {
			m.paid += owed
		}
	}
	return m.refusal
}

// raise is take for a buffer that is used again, and has been counted with some size.
func (m *meter) raise(counted *int, bytes int) error {
	if bytes <= *counted {
		return m.refusal
	}
	more := bytes - *counted
	*counted = bytes
	return m.take(more)
}

func (m *meter) free(bytes int) { m.used -= int64(bytes) }

func (m *meter) release() {
	if m.paid > 0 && m.Memory != nil {
		m.Memory.Shrink(m.paid)
	}
	*m = meter{Memory: m.Memory}
}
