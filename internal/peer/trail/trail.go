// Package trail lets a running process notice that it has been put back in time, as a virtual machine is by a snapshot
// of its memory. Such a process never starts, so no rule for starts sees it. But its peers have heard what it has forgotten.
//
// All that a process sends follows a mark. A mark has a stamp, which is the sender's uptime in nanoseconds, and repeats the
// last stamps that the sender has had from the receiver. A process that finds a stamp there which it has not issued has been
// put back. A count would not do: the process goes on sending into its dead connections, and soon overtakes the peer's count.
//
// The package is pure: the caller passes in the uptime.
package trail

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// keepStamps outlasts any connection that has stopped working. The greeting of the next one is checked first.
	keepStamps = 10 * time.Second
	// keptLives and keptTracks bound the peer's processes, and the closed connections of each, whose stamps are remembered.
	keptLives, keptTracks = 4, 6
	stampSize             = 8
)

var (
	// ErrPutBack says that this process has forgotten something that it has sent.
	ErrPutBack = errors.New("this process has been put back in time, as by a snapshot of its machine's memory")
	// ErrBroken says that a mark does not follow the last one on its connection, which must be closed.
	ErrBroken = errors.New("the peer has forgotten what it sent on this connection")
)

// Trail is what a process knows of its exchange with one other node. The zero value is ready, and safe for concurrent use.
type Trail struct {
	mu      sync.Mutex
	issued  []uint64 // in order
	dropped uint64   // the latest stamp that issued no longer has
	lives   []*life  // the one that connected last comes last
}

// life is one process of the peer.
type life struct {
	name   string
	tracks []*Track
}

// Track is one connection's part of a trail. Its marks must arrive in order.
type Track struct {
	trail     *Trail
	life      *life
	sent, had uint64
	closed    bool
}

// Open begins the track of a connection to a process of the peer. Each end must first have checked the other's [Trail.Had].
func (t *Trail) Open(process string) *Track {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := &life{name: process}
	if i := slices.IndexFunc(t.lives, func(l *life) bool { return l.name == process }); i >= 0 {
		l = t.lives[i]
		t.lives = slices.Delete(t.lives, i, i+1)
	}
	t.lives = append(t.lives[max(0, len(t.lives)+1-keptLives):], l)
	track := &Track{trail: t, life: l}
	l.tracks = append(l.tracks, track)
	return track
}

// Close ends a track. Its last stamp is still repeated until several later tracks have ended too.
func (k *Track) Close() {
	k.trail.mu.Lock()
	defer k.trail.mu.Unlock()
	tracks := slices.DeleteFunc(k.life.tracks, func(other *Track) bool { return other == k })
	k.closed = true
	if k.had != 0 {
		tracks = append(tracks, k)
	}
	closed := 0
	for i, track := range slices.Backward(tracks) {
		if !track.closed {
			continue
		}
		if closed++; closed > keptTracks {
			tracks = slices.Delete(tracks, i, i+1)
		}
	}
	k.life.tracks = tracks
}

// Had returns the last stamps that have come from each of the peer's processes, for a greeting.
func (t *Trail) Had() map[string][]byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	had := map[string][]byte{}
	for _, l := range t.lives {
		if stamps := l.appendStamps(nil); stamps != nil {
			had[l.name] = stamps
		}
	}
	return had
}

func (l *life) appendStamps(dst []byte) []byte {
	for _, track := range l.tracks {
		if track.had != 0 {
			dst = binary.BigEndian.AppendUint64(dst, track.had)
		}
	}
	return dst
}

// Check returns [ErrPutBack] unless this process has issued all the stamps that the peer has had from it.
func (t *Trail) Check(stamps []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.check(stamps)
}

func (t *Trail) check(stamps []byte) error {
	for ; len(stamps) >= stampSize; stamps = stamps[stampSize:] {
		if stamp := binary.BigEndian.Uint64(stamps); stamp > t.dropped {
			if _, found := slices.BinarySearch(t.issued, stamp); !found {
				return ErrPutBack
			}
		}
	}
	return nil
}

// AppendMark appends the next mark to send: the connection's previous stamp, a new stamp, and the stamps that the peer is to check.
func (k *Track) AppendMark(dst []byte, uptime time.Duration) []byte {
	t := k.trail
	t.mu.Lock()
	defer t.mu.Unlock()
	stamp := max(uint64(uptime), 1)
	if n := len(t.issued); n > 0 {
		stamp = max(stamp, t.issued[n-1]+1)
	}
	for len(t.issued) > 0 && t.issued[0]+uint64(keepStamps) < stamp {
		t.dropped, t.issued = t.issued[0], t.issued[1:]
	}
	t.issued = append(t.issued, stamp)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, k.sent), stamp)
	k.sent = stamp
	return k.life.appendStamps(dst)
}

// TakeMark notes a mark of the peer. After an error, nothing that follows the mark may be acted on.
//
// TCP can go on with a sender that was put back, once that has written as many bytes as it had before. The new stamps must
// not replace the stamp that gives the sender away, so each mark has to name its predecessor.
func (k *Track) TakeMark(mark []byte) error {
	k.trail.mu.Lock()
	defer k.trail.mu.Unlock()
	if len(mark) < 2*stampSize || binary.BigEndian.Uint64(mark) != k.had {
		return ErrBroken
	}
	k.had = binary.BigEndian.Uint64(mark[stampSize:])
	return k.trail.check(mark[2*stampSize:])
}
