package level

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lacuna-archive/lacuna/model"
)

// The peak of a group that several nodes share needs each node's curve of every day. Adding up many slices takes far longer than
// sending their sum, and past days mostly stay the same. So a node keeps the bytes that it has sent, by what they were made of.
// journal/wide-questions-again.md has what that gains.

// Identity stands for a set of inputs that never change. That of disjoint sets together is the sum of theirs.
type Identity struct {
	High, Low uint64
	// Inputs is how many the set has.
	Inputs int
}

// Add adds the identity of other inputs.
func (id *Identity) Add(o Identity) {
	id.High, id.Low, id.Inputs = id.High+o.High, id.Low+o.Low, id.Inputs+o.Inputs
}

// fewestKept is the smallest number of inputs whose sum is worth keeping. sentBytes is the most that is kept.
const fewestKept, sentBytes = 4, 32 << 20

// Sent keeps the curves of whole days as they were packed for other nodes. Nothing in it is ever out of date, since other
// facts give other inputs. It is safe for concurrent use.
type Sent struct {
	mu     sync.Mutex
	curves *simplelru.LRU[sentKey, []byte]
	bytes  int
	found  atomic.Int64
}

type sentKey struct {
	Identity
	midnight int64
}

// NewSent returns an empty store of curves.
func NewSent() *Sent {
	s := new(Sent)
	s.curves, _ = simplelru.NewLRU(math.MaxInt, func(_ sentKey, packed []byte) { s.bytes -= keptBytes(packed) }) // it fails only without room
	return s
}

func keptBytes(packed []byte) int {
	const entry = 192
	return entry + cap(packed)
}

// Found returns how many curves have been sent again.
func (s *Sent) Found() int64 { return s.found.Load() }

func (s *Sent) find(key sentKey) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	packed, ok := s.curves.Get(key)
	if ok {
		s.found.Add(1)
	}
	return packed
}

func (s *Sent) keep(key sentKey, packed []byte) {
	packed = slices.Clone(packed)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.curves.Remove(key)
	s.curves.Add(key, packed)
	for s.bytes += keptBytes(packed); s.bytes > sentBytes; {
		s.curves.RemoveOldest()
	}
}

// sentKeyAt returns the key of the merger's curve that begins at some time, if that is worth keeping.
func (m *Merger) sentKeyAt(at int64) (key sentKey, ok bool) {
	key.midnight = at
	if m.Sent == nil || at%model.Day != 0 || at+model.Day > m.share.To {
		return key, false
	}
	for _, track := range m.tracks {
		slotted, ok := track.(slottedTrack)
		if !ok || !slotted.Identify(&key.Identity, at) {
			return key, false
		}
	}
	return key, key.Inputs >= fewestKept
}
