package gauge

import (
	"slices"
	"sync"
	"time"
)

// Usual follows how long a few nodes have lately taken over one sort of request. Each has one voice,
// so a sick node that gets most of the requests does not set the standard. The zero value is ready,
// and it is safe for concurrent use.
type Usual struct {
	mu     sync.Mutex
	voices [8]voice
	next   int // the voice that a newcomer takes
}

type voice struct {
	node  string
	takes time.Duration
}

// Add takes in a reply, and returns what the other nodes take, if any has replied.
func (u *Usual) Add(node string, took time.Duration) (others time.Duration, known bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if i := slices.IndexFunc(u.voices[:], func(v voice) bool { return v.node == node }); i >= 0 {
		// One long wait moves it by a quarter at most.
		v := &u.voices[i]
		v.takes += (min(took, 2*v.takes+time.Millisecond) - v.takes) / 4
	} else {
		u.voices[u.next], u.next = voice{node, took}, (u.next+1)%len(u.voices)
	}
	return u.median(node)
}

// Typical returns what the middle node takes, or 0 if none has replied.
func (u *Usual) Typical() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	typical, _ := u.median("")
	return typical
}

func (u *Usual) median(except string) (_ time.Duration, known bool) {
	times := make([]time.Duration, 0, len(u.voices))
	for _, v := range u.voices {
		if v.node != "" && v.node != except {
			times = append(times, v.takes)
		}
	}
	if len(times) == 0 {
		return 0, false
	}
	slices.Sort(times)
	return times[(len(times)-1)/2], true
}
