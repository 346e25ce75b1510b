package ingest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// laneRoom bounds the bytes of the bodies that wait or run in one lane.
	laneRoom = 256 << 20
	// bodyOverhead is charged for each request, for its connection and goroutine.
	bodyOverhead = 32 << 10
	// A request's cost is its readings, plus factCost for each run or mark, plus requestCost.
	factCost    = 24
	requestCost = 500
	// JSON is costed by its size: four bytes a reading, or a hundred a run.
	bytesPerCost = 4
	// liveWindow bounds the cost of the live writes in progress, for each core. The pacer sets the backlog's.
	liveWindow = 2 << 20
	// laneSlots bounds the requests in progress, for each core. Small ones share their timers and
	// messages, and the more of them run, the less each costs.
	laneSlots = 256
	// maxWait is how long a request waits for its turn before it gets 429.
	maxWait = 5 * time.Second
	// crowdedQueue is a number of waiting requests that a node works off in well under maxWait.
	crowdedQueue = 256
	// headSize is how much of a body is read before it is admitted.
	headSize = 4 << 10
	// A body gets room for firstRoom bytes on its word, and for roomStep times as many as have arrived.
	firstRoom, roomStep = 1 << 20, 8
)

// lane is a class of writes that does not wait for the other.
type lane struct {
	name   string
	peer   peer.Lane
	gate   *gate
	joiner joiner
	// hedgeAfter is the least time that an origin which seems healthy gets to itself.
	hedgeAfter time.Duration
	usual      atomic.Int64 // a moving average of origins' time to reply
	origins    gauge.Usual
	kind       gauge.Kind
}

// patience returns how long to wait for a healthy origin before asking another
// too. It grows with the load, which a second copy of the work only adds to.
func (l *lane) patience() time.Duration {
	return max(l.hedgeAfter, 4*time.Duration(l.usual.Load()))
}

func (l *lane) observe(took time.Duration) {
	l.usual.Add((int64(took) - l.usual.Load()) / 16)
}

// admission takes one request through a lane's gate.
type admission struct {
	service *Service
	lane    *lane
	permit  *permit
	decoder *wire.WriteDecoder
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// admit reads a request, waits for its turn, and decodes it.
func (a *admission) admit(ctx context.Context, req Request) (*wire.Write, error) {
	room := int64(headSize)
	if req.Size >= 0 {
		room = min(req.Size+1, room)
	}
	head, err := readUpTo(req.Body, make([]byte, 0, room))
	if err != nil {
		return nil, err
	}
	size := req.Size
	if len(head) < cap(head) {
		size = int64(len(head))
	}
	s, liveSince := a.service, a.service.now().Add(-liveAge).UnixMilli()
	var counts wire.WriteHead
	seen, form := census{}, shape{bytes: size}
	if req.Binary {
		counts, _ = wire.PeekWrite(head) // decode says what is wrong with it
		seen, form = census{machine: counts.Machine, time: counts.Time}, shape{facts: int64(counts.Facts), readings: int64(counts.Readings)}
	} else {
		seen = skimJSON(head, liveSince)
	}

	// The head decides in which lane the body is held. Unless it begins old, that is only a guess.
	site := s.siteOf(seen.machine, req)
	settled, suspected := seen.beginsOld(liveSince), s.disguises.suspects(site, form)
	lane := s.laneFor(settled || suspected || seen.mostlyOld())
	if err := a.enter(lane, site, min(max(size, headSize), firstRoom)); err != nil {
		return nil, err
	}
	body := bodies.Get().(*[]byte)
	defer bodies.Put(body)
	if int64(cap(*body)) > 4*min(size, firstRoom)+bodyOverhead {
		*body = nil // it would hold far more than the room that was taken
	}
	if *body, err = a.readBody(ctx, req.Body, append((*body)[:0], head...), size); err != nil {
		return nil, err
	}
	// correct moves the request to the lane that a closer look has shown, and learns from that.
	correct := func(backlog bool, owner string, size int64) error {
		if backlog && !settled {
			s.disguises.note(site, form)
		} else if !backlog && suspected {
			s.disguises.clear(site)
		}
		if lane := s.laneFor(backlog); lane != a.lane || owner != a.permit.site {
			return a.enter(lane, owner, size)
		}
		return nil
	}

	cost := int64(counts.Readings + factCost*counts.Facts)
	if !req.Binary {
		cost = int64(len(*body) / bytesPerCost)
		if len(*body) > len(head) && (seen.machine == "" || seen.time == 0 || !settled && lane == s.backlog) {
			seen = skimJSON(*body, liveSince)
			if err := correct(seen.beginsOld(liveSince) || seen.mostlyOld(), s.siteOf(seen.machine, req), int64(len(*body))); err != nil {
				return nil, err
			}
		}
	}
	if err := a.wait(ctx, cost); err != nil {
		return nil, err
	}
	if err := memory.TryGrow(ctx, decodedBytes(*body, counts, req.Binary)); err != nil {
		return nil, err
	}
	w, err := a.decode(*body, req.Binary)
	if err != nil || seen.beginsOld(liveSince) {
		return w, err
	}
	// A live reading in front does not buy a backlog its way past the queue.
	seen, lane = censusOf(w, liveSince), a.lane
	if err := correct(seen.mostlyOld(), a.permit.site, int64(len(*body))+16*cost); err != nil || a.lane == lane {
		return w, err
	}
	return w, a.wait(ctx, cost)
}

// siteOf returns the site in whose share a request waits, or "" if it cannot be told.
func (s *Service) siteOf(machine string, req Request) string {
	if m := s.inventory.Current().Machine(machine); m != nil && req.MayWrite(m.Site) {
		return m.Site
	}
	return ""
}

func (s *Service) laneFor(backlog bool) *lane {
	if backlog {
		return s.backlog
	}
	return s.live
}

// What a reading and a fact take from being decoded until they are saved, with their copies for peers.
const readingBytes, factBytes = 40, 600

// decodedBytes estimates what a write will hold. A short body may stand for millions of readings.
func decodedBytes(body []byte, head wire.WriteHead, binary bool) int64 {
	if !binary {
		head.Readings = bytes.Count(body, []byte(","))
		head.Facts = min(bytes.Count(body, []byte("{")), len(body)/minFactBytes)
	}
	return int64(head.Readings)*readingBytes + int64(head.Facts)*factBytes
}

var decoders = sync.Pool{New: func() any { return new(wire.WriteDecoder) }}

// mostKeptFacts bounds the writes whose decoder is used again.
const mostKeptFacts = 4096

// decode returns a write that lasts until finish. Its values and times last for good, since a replica may read them
// after the request has ended.
func (a *admission) decode(body []byte, binary bool) (*wire.Write, error) {
	if !binary {
		return decodeJSON(body)
	}
	d := decoders.Get().(*wire.WriteDecoder)
	w, err := d.Decode(body)
	if d.KeepReadings(); err == nil && len(w.Runs)+len(w.Marks) <= mostKeptFacts {
		a.decoder = d
	}
	return w, err
}

// finish gives back all that the request holds.
func (a *admission) finish() {
	if a.leave(); a.decoder != nil {
		decoders.Put(a.decoder)
	}
}

// readBody appends the rest of a body. It takes more room as it goes, so that a stalled one holds little.
func (a *admission) readBody(ctx context.Context, r io.Reader, body []byte, size int64) ([]byte, error) {
	for room := int(min(max(size, headSize), firstRoom)) + 1; ; {
		if err := memory.Grow(ctx, int64(room)); err != nil {
			return body, err
		}
		body = slices.Grow(body, room-len(body))
		read, err := readUpTo(r, body[:len(body):room])
		body = body[:len(read)]
		if err != nil || len(body) < room {
			return body, err
		}
		if int64(room) <= size {
			room = int(min(roomStep*int64(room), size+1))
		} else {
			room *= 2
		}
		if err := a.enter(a.lane, a.permit.site, int64(room)); err != nil {
			return body, err
		}
	}
}

// readUpTo appends to b until it is full or r ends.
func readUpTo(r io.Reader, b []byte) ([]byte, error) {
	for len(b) < cap(b) {
		n, err := r.Read(b[len(b):cap(b)])
		b = b[:len(b)+n]
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return b, err
		}
	}
	return b, nil
}

// enter takes room in a lane, in place of any that the request has.
func (a *admission) enter(l *lane, site string, size int64) error {
	a.leave()
	a.lane = l
	if a.permit = l.gate.enter(site, size+bodyOverhead); a.permit == nil {
		return a.busy()
	}
	return nil
}

func (a *admission) wait(ctx context.Context, cost int64) error {
	if cost <= smallWrite {
		cost = (cost + requestCost) / joinedShare
	} else {
		cost += requestCost
	}
	if a.permit.wait(ctx, cost) != nil {
		return a.busy()
	}
	return nil
}

func (a *admission) leave() {
	if a.permit != nil {
		a.permit.leave()
		a.permit = nil
	}
}

func (a *admission) busy() error {
	a.service.metrics.pushedBack.WithLabelValues(a.lane.name).Inc()
	refusal := overloaded("this node has all the " + a.lane.name + " writes that it can queue")
	if a.lane == a.service.backlog {
		refusal.RetryAfter = max(refusal.RetryAfter, a.service.appointments.book(time.Now(), refusedTakes))
	}
	return refusal
}

func overloaded(cause string) *wire.Error {
	return wire.Overloadedf("%s: wait as Retry-After says, and send the request again", cause)
}
