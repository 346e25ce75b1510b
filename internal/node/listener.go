package node

import (
	"net"
	"time"

	"golang.org/x/time/rate"
)

// handshakesPerCore is how many TLS connections a second a node accepts from clients. Four times
// as many, with the writes that came on them, left too little time for an election.
const handshakesPerCore = 100

// pacedListener leaves a crowd of new connections in the kernel's queue. Their handshakes would
// otherwise all run at once, ahead of heartbeats, votes and barriers.
type pacedListener struct {
	net.Listener
	pace *rate.Limiter
}

func paceAccepts(l net.Listener, cores int) net.Listener {
	perSecond := handshakesPerCore * max(cores, 1)
	return pacedListener{l, rate.NewLimiter(rate.Limit(perSecond), perSecond/10)}
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.pace.Reserve().Delay())
	return l.Listener.Accept()
}
