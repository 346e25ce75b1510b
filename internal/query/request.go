package query

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
)

// The methods that nodes call on each other. A new encoding takes a new name, so that during an
// upgrade a node of another version counts as unreachable.
const (
	methodScan     = "query.scan/6"
	methodReadings = "query.readings"
	methodGists    = "query.gists"
)

// request asks a node to answer for some shards. A body follows it.
type request struct {
	// Revision is that of the inventory on which the query was planned.
	Revision uint64
	Final    bool
	// Background is for a bulk read.
	Background bool
	Asker      string
	// Weight is that of the assignment.
	Weight float64
	Shards []int
	// Counted says that voids make a difference to that inventory, and that the plan applies them.
	Counted bool
}

func (r *request) code(c *coder) {
	codeNumbers(c, &r.Revision)
	c.flags(&r.Final)
	c.packedFlags(&r.Background, &r.Counted)
	c.text(&r.Asker)
	c.float(&r.Weight)
	codeList(c, &r.Shards, codeNumber)
}

type scanRequest struct {
	Question      scan.Question
	Metric, Match string
	Slices        []uint32
	// Thinned has the slices, in order, whose Ended sources are left out.
	Thinned []thinning
	Ended   catalog.Ended
	// Sole tells that the query needs no other shards.
	Sole bool
	// WithinLives is that of [scan.Input].
	WithinLives bool
}

func (r *scanRequest) code(c *coder) {
	q := &r.Question
	codeNumbers(c, &q.From, &q.To, &q.Step, &q.Width, &q.Sources)
	codeNumber(c, &q.Buckets)
	codeNumber(c, &q.Over)
	codeNumber(c, &q.Across)
	codeNumber(c, &q.Then)
	c.flags(&q.Level, &q.CellsOnly, &r.Sole)
	codeList(c, &q.By, (*coder).text)
	c.text(&q.Detail)
	c.text(&r.Metric)
	c.text(&r.Match)
	codeList(c, &r.Slices, codeNumber)
	codeList(c, &r.Thinned, func(c *coder, t *thinning) {
		codeNumber(c, &t.Slice)
		codeList(c, &t.Kept, codeNumber)
	})
	codeNumber(c, &r.Ended.By)
	if c.flags(&r.Ended.Broken); c.goesOn(r.WithinLives) {
		c.flags(&r.WithinLives)
	}
}

func (r *readingsRequest) code(c *coder) {
	codeNumbers(c, &r.Span.From, &r.Span.To)
	codeNumber(c, &r.Cost)
	codeList(c, &r.Sources, func(c *coder, ofShard *[]pageSource) {
		codeList(c, ofShard, func(c *coder, s *pageSource) { s.code(c) })
	})
}

// replyHead begins every reply.
type replyHead struct {
	// stale tells that the node has a newer inventory than the plan, and so has done nothing. That has this revision.
	stale    bool
	revision uint64
	// failed are the shards that the rest of the reply leaves out, one of them for this cause.
	failed []int
	cause  string
}

func (h *replyHead) code(c *coder) {
	c.flags(&h.stale)
	codeNumber(c, &h.revision)
	codeList(c, &h.failed, codeNumber)
	c.text(&h.cause)
}

// message names its fields to a coder, once for both directions. JSON took a twentieth of a small question.
type message interface{ code(*coder) }

func encode(messages ...message) []byte {
	c := coder{out: make([]byte, 0, 256)}
	for _, m := range messages {
		m.code(&c)
	}
	return c.out
}

// decode fills messages from the front of b, and returns what follows them.
func decode(b []byte, messages ...message) (rest []byte, _ error) {
	c := coder{in: codec.Reader{B: b}}
	for _, m := range messages {
		m.code(&c)
	}
	return c.in.B, c.in.Err()
}

// coder appends fields to out or, if that is nil, reads them from in.
type coder struct {
	out []byte
	in  codec.Reader
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64
}

func codeNumber[T integer](c *coder, n *T) {
	if c.out != nil {
		c.out = binary.AppendUvarint(c.out, uint64(*n))
	} else {
		*n = T(c.in.Uvarint())
	}
}

func codeNumbers[T integer](c *coder, numbers ...*T) {
	for _, n := range numbers {
		codeNumber(c, n)
	}
}

// codeList is for items of at least one byte.
func codeList[T any](c *coder, items *[]T, each func(*coder, *T)) {
	if c.out != nil {
		codeNumber(c, new(len(*items)))
	} else if n := c.in.Int(len(c.in.B)); n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		each(c, &(*items)[i])
	}
}

// goesOn tells whether a message has the fields that it may end without, given whether the sender needs them.
func (c *coder) goesOn(needed bool) bool { return needed || len(c.in.B) > 0 }

func (c *coder) flags(flags ...*bool) {
	for _, flag := range flags {
		switch {
		case c.out == nil:
			*flag = c.in.Byte() != 0
		case *flag:
			c.out = append(c.out, 1)
		default:
			c.out = append(c.out, 0)
		}
	}
}

// packedFlags has up to eight in the byte that the first would take.
func (c *coder) packedFlags(flags ...*bool) {
	var all byte
	if c.out == nil {
		all = c.in.Byte()
	}
	for i, flag := range flags {
		if c.out == nil {
			*flag = all>>i&1 != 0
		} else if *flag {
			all |= 1 << i
		}
	}
	if c.out != nil {
		c.out = append(c.out, all)
	}
}

func (c *coder) text(s *string) {
	if c.out != nil {
		c.out = codec.AppendSized(c.out, []byte(*s))
	} else {
		*s = string(c.in.Sized())
	}
}

func (c *coder) float(f *float64) {
	if c.out != nil {
		c.out = binary.LittleEndian.AppendUint64(c.out, math.Float64bits(*f))
	} else {
		*f = math.Float64frombits(c.in.Uint64())
	}
}
