package peer

import (
	"math/bits"
	"net"
	"sync/atomic"
)

// A link is lossy if so many of its last 32 heartbeats had to be sent again. A cut costs one, and a slow peer none,
// since its kernel acknowledges for it.
const lossyBeats = 4

// losses has a bit for each of a link's last heartbeats, which is set if that was sent again.
type losses struct{ beats atomic.Uint32 }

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

func (l *losses) many() bool { return bits.OnesCount32(l.beats.Load()) >= lossyBeats }

// Lossy reports whether it is this node that loses packets: several of its links do, and none works without loss.
func (t *Transport) Lossy() bool {
	lossy := 0
	for _, l := range *t.links.Load() {
		if l.losses.many() {
			lossy++
		} else if l.healthy() {
			return false
		}
	}
	return lossy > 1
}
