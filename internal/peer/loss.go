package peer

import (
	"math/bits"
	"net"
	"sync/atomic"
	"time"
)

const (
	// A link is lossy if at least lossyBeats of its last 32 heartbeats had to be sent again, and clean if at most
	// cleanBeats of its last 64 had. A cut costs one, and a slow peer none, since its kernel acknowledges for it.
	lossyBeats, cleanBeats = 4, 1
	// echoSound is the echo of a node that is ready, and has a clean link. Any other node's is zero.
	echoSound = 1
	// soundFor is how long a silent peer's last echo is believed. It outlasts the redialing of a lossy link.
	soundFor = 3 * giveUpAfter
	// resendsTake is about how long TCP needs to send a heartbeat three more times.
	resendsTake = 1500 * time.Millisecond
)

// losses has a bit for each of a link's last heartbeats, which is set if that was sent again.
type losses struct{ beats atomic.Uint64 }

// counter returns a function to call after each heartbeat on a socket.
func (l *losses) counter(socket net.Conn) func() {
	before := retransmissions(socket)
	return func() {
		now := retransmissions(socket)
		l.note(now > before)
		before = now
	}
}

func (l *losses) note(resent bool) {
	beats := l.beats.Load() << 1
	if resent {
		beats |= 1
	}
	l.beats.Store(beats)
}

func (l *losses) many() bool { return bits.OnesCount32(uint32(l.beats.Load())) >= lossyBeats }

func (l *losses) few() bool { return bits.OnesCount64(l.beats.Load()) <= cleanBeats }

// aloneAfter is for how long a suspected peer still counts as company. A lossy link often is late, and that is borne
// unless the peer would serve clients better.
func (l *link) aloneAfter() time.Duration {
	if l.losses.many() && !l.sound.Load() {
		return resendsTake
	}
	return suspectAfter
}

// SayReady sets whether this node tells its peers that it is ready, which it does only while one of its links is clean.
func (t *Transport) SayReady(ready bool) {
	clean := false
	for _, l := range *t.links.Load() {
		clean = clean || l.healthy() && l.losses.few()
	}
	t.sound.Store(ready && clean)
	if ready {
		t.wasReady.Store(true)
	}
}

// Starting reports whether a node's process has never been ready, so that it is better left to catch up. Across a link
// that loses packets no node says that it is. It is a hint, like Healthy.
func (t *Transport) Starting(node string) bool {
	if node == t.cfg.Name {
		return !t.wasReady.Load()
	}
	l := (*t.links.Load())[node]
	return l != nil && !l.wasSound.Load() && l.losses.few()
}

// echoByte is what this node answers to a heartbeat.
func (t *Transport) echoByte() byte {
	if t.sound.Load() {
		return echoSound
	}
	return 0
}

// Lossy reports whether it is this node that loses packets: none of its links works without loss, and a lossy one
// leads to a peer that is sound. If the whole network loses packets there is no such peer, and no better node to ask.
func (t *Transport) Lossy() bool {
	lossy := false
	for _, l := range *t.links.Load() {
		if l.losses.many() {
			lossy = lossy || l.sound.Load() && t.HeardSince(l.node, time.Now().Add(-soundFor))
		} else if l.healthy() {
			return false
		}
	}
	return lossy
}
