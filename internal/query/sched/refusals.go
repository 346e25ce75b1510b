package sched

import (
	"sync"
	"time"
)

const (
	// repeatPause holds back each refusal of a question but the first. It costs no processor time, and is all that slows
	// down a client that asks again at once.
	repeatPause = time.Second
	// A question counts as refused for rememberFor. One that outlasts that, such as a backup's, is then as good as new.
	rememberFor = 15 * time.Second
	// mostRemembered bounds the refusals of each of the two generations.
	mostRemembered = 1 << 17
)

// refusals remembers the questions that were lately refused. Their new tries would otherwise keep others out long
// after the load has fallen. It is safe for concurrent use.
type refusals struct {
	mu           sync.Mutex
	newer, older map[uint64]time.Time
	latest       time.Time
}

func (r *refusals) add(question uint64) {
	if question == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || len(r.newer) >= mostRemembered {
		r.newer, r.older = map[uint64]time.Time{}, r.newer
	}
	r.latest = time.Now()
	r.newer[question] = r.latest
}

// any tells whether some refusal is remembered.
func (r *refusals) any() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer != nil && time.Since(r.latest) > rememberFor {
		r.newer, r.older = nil, nil
	}
	return r.newer != nil
}

func (r *refusals) has(question uint64) bool {
	if question == 0 {
		return false
	}
	since := time.Now().Add(-rememberFor)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.newer[question].After(since) || r.older[question].After(since)
}
