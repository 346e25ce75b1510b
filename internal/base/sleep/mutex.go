package sleep

import "sync"

// Mutex is for a lock that is held across a call to another node, or a wait. Under testing/synctest,
// virtual time stands still while anyone waits for a sync.Mutex, so its holder would never return.
// The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits for the lock. Those who wait get it in the order in which they came.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock releases the lock, which must be held.
func (m *Mutex) Unlock() { <-m.held }
