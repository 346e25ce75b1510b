package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"syscall"
)

// A second agent on one machine has the same boot id, unless its container makes one up, and would then pass
// for a clone. So each agent holds one of a few abstract sockets that are named after its
// machine. Unlike a lock file, those are the same for every user, and need no folder that all can write.

const maxTwins = 8

// Presence shows that an agent runs on this kernel, under some site and name.
type Presence struct {
	prefix string
	place  int
	socket net.PacketConn
}

// ShowPresence holds a place until [Presence.Close].
func ShowPresence(site, machine string) (p *Presence, err error) {
	p = &Presence{prefix: fmt.Sprintf("@lacuna-agent/%x/", sha256.Sum256([]byte(site+"\n"+machine)))}
	for p.place = range maxTwins {
		if p.socket, err = p.take(p.place); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("registering among the at most %d agents of this machine: %w", maxTwins, err)
	}
	return p, nil
}

func (p *Presence) take(place int) (net.PacketConn, error) {
	return net.ListenPacket("unixgram", fmt.Sprint(p.prefix, place))
}

// HasTwin tells whether another agent runs on this kernel with the same site and name.
func (p *Presence) HasTwin() bool {
	for place := range maxTwins {
		if place == p.place {
			continue
		}
		socket, err := p.take(place)
		if err != nil {
			return true
		}
		_ = socket.Close() // nothing was sent
	}
	return false
}

// Close gives the place up.
func (p *Presence) Close() error { return p.socket.Close() }
