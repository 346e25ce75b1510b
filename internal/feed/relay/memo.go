package relay

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// memo is what the relay remembers of a source between requests. The spool stores it with the readings.
type memo struct {
	// stretches are by time, and were numbered for slots of period.
	stretches []stretch
	period    int64
	// newest is the time of the latest sample, whatever became of it, and newestReplica its sender.
	newest, newestReplica int64
	pace                  cadence.Follower
	standIns              []standIn
	// former is what an earlier release kept of a sum, until the source has a book.
	former formerSum
	losses
	choice
	beats
}

// A memo is varints, in the order of [memo.code]. The first is minus the version. In version 1 it was
// a time, and so not negative.
const memoVersion = 4

func (m *memo) code(c *coder) {
	c.ints(&m.period, &m.newest, &m.newestReplica, &m.pace.Last, &m.pace.Repeats, &m.pace.Steady)
	codeList(c, &m.stretches, func(s *stretch) {
		c.ints(&s.first, &s.last, &s.epoch, &s.seq, &s.next, &s.replica, &s.touched)
		c.flags(&s.sealed)
	})
	c.ints(&m.owner, &m.since, &m.until, &m.alone, &m.candidateHeard, &m.strayArrived)
	c.flags(&m.contested)
	for _, list := range []*[]sample{&m.held, &m.strays, &m.markers} {
		codeList(c, list, func(s *sample) {
			c.ints(&s.time, &s.series, &s.replica)
			c.float(&s.value)
		})
	}
	if c.version < 4 {
		m.former.code(c)
		m.standIns = m.former.standIns()
	} else {
		codeList(c, &m.standIns, func(s *standIn) { c.ints(&s.target, &s.last) })
	}
	c.ints(&m.clash, &m.forgotten, &m.forgottenReplica, &m.forgottenOfOthers)
	c.flags(&m.keepsClashing)
	codeList(c, &m.lost, c.span)
	codeList(c, &m.recent, func(b *beat) { c.ints(&b.first, &b.step, &b.count, &b.replica, &b.slack) })
	if c.version > 2 {
		c.ints(&m.ownerTarget)
		if c.version == 3 {
			c.ints(new(int64), new(int64))
			c.span(&m.former.mixed)
		}
		c.flags(&m.pace.Tentative)
	}
	// Version 3 may go on with its guesses at targets and twins.
}

// wakeAt returns when the source next has something to do without a delivery, or zero.
func (m *memo) wakeAt(interval int64) int64 {
	if len(m.strays) == 0 || m.contested { // only a delivery ends a contest
		return 0
	}
	return m.strayArrived + patienceAt(interval, succession) + 1
}

func (m *memo) bytes() []byte {
	c := &coder{b: binary.AppendVarint(make([]byte, 0, 128), -memoVersion), version: memoVersion}
	m.code(c)
	return c.b
}

// loadMemo returns the memo of a source. Without one that it can read, the relay begins a new epoch,
// and the archive tells which samples it has already.
func loadMemo(source *spool.Source) (m memo) {
	c := &coder{b: source.Memo, reading: true}
	var first int64
	switch c.ints(&first); {
	case -memoVersion <= first && first <= -2:
		c.version = -first
		m.code(c)
	case first > 0:
		var labels, unbroken, contested int64
		c.ints(&labels, &unbroken, &contested, &m.pace.Last, &m.pace.Repeats, &m.pace.Steady)
		m.period, m.newest, m.forgotten = int64(source.Period), first, first
		m.stretches = []stretch{{
			first: min(source.Epoch, first), last: first, epoch: source.Epoch, seq: source.Seq, next: source.Next,
		}}
		if unbroken == 0 { // a sample after the last was left out
			m.lost = []model.Span{{From: source.Next, To: source.Next + m.period}}
		}
	}
	if c.failed {
		return memo{}
	}
	return m
}

// coder writes fields, or reads them back.
type coder struct {
	b               []byte
	version         int64
	reading, failed bool
}

func (c *coder) ints(fields ...*int64) {
	for _, field := range fields {
		if !c.reading {
			c.b = binary.AppendVarint(c.b, *field)
			continue
		}
		var size int
		*field, size = binary.Varint(c.b)
		c.b, c.failed = c.b[max(size, 0):], c.failed || size <= 0
	}
}

// after codes a field as its difference from the one before.
func (c *coder) after(before, field *int64) {
	step := *field - *before
	c.ints(&step)
	if *before += step; c.reading {
		*field = *before
	}
}

func (c *coder) hash(field *uint64) {
	n := int64(*field)
	if c.ints(&n); c.reading {
		*field = uint64(n)
	}
}

func (c *coder) texts(fields ...*string) {
	for _, field := range fields {
		n := int64(len(*field))
		switch c.ints(&n); {
		case !c.reading:
			c.b = append(c.b, *field...)
		case n < 0 || n > int64(len(c.b)):
			c.failed = true
		default:
			*field, c.b = string(c.b[:n]), c.b[n:]
		}
	}
}

func (c *coder) span(s *model.Span) { c.ints(&s.From, &s.To) }

// history codes its times as steps from t.
func (c *coder) history(t int64, h *history) {
	codeList(c, (*[]run)(h), func(r *run) {
		c.after(&t, &r.first)
		c.after(&t, &r.last)
		c.ints((*int64)(&r.state))
	})
}

func (c *coder) flags(fields ...*bool) {
	for _, field := range fields {
		n := one(*field)
		c.ints(&n)
		*field = n != 0
	}
}

func (c *coder) float(field *float64) {
	// With its bytes reversed, a short number is a short varint.
	n := int64(bits.ReverseBytes64(math.Float64bits(*field)))
	c.ints(&n)
	*field = math.Float64frombits(bits.ReverseBytes64(uint64(n)))
}

func codeList[T any](c *coder, list *[]T, code func(*T)) {
	n := int64(len(*list))
	if c.ints(&n); c.reading && n != 0 {
		if n < 0 || n > int64(len(c.b)) {
			c.failed = true
			return
		}
		*list = make([]T, n)
	}
	for i := range *list {
		code(&(*list)[i])
	}
}

// wasScraped tells whether a source's latest readings are the relay's own scrapes, whose agent keeps its memo in JSON.
func wasScraped(source *spool.Source) bool { return bytes.HasPrefix(source.Memo, []byte("{")) }
