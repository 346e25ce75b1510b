package query

import (
	"context"
	"errors"
	"slices"
	"weak"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Voucher describes the state on which the answers to some questions rest, as the replicas have it after their barrier. Where two
// vouchers agree, an answer that was made after the first is the one that would be made now. See journal/sliding-ranges.md.
type Voucher struct {
	block     int64
	questions []vouched
}

// vouched is what the answers to one question rest on.
type vouched struct {
	// slices have the declarations of its sources. A slice is replaced whenever one of its machines changes.
	slices      []weak.Pointer[catalog.Slice]
	corrections []wire.Correction
	horizon     int64
	// digests has a digest for each block of time, from the block with the number first on.
	first   int64
	digests []uint64
}

// ErrNoVoucher says that the answers to some questions rest on more than a voucher describes.
var ErrNoVoucher = errors.New("no voucher describes the state of the questions")

// Vouch returns the voucher for some questions, whose time it cuts into blocks of some length. It refuses whatever their plans
// would. Only a cluster with placement.DatedFeatures may be asked.
func (e *Service) Vouch(ctx context.Context, asker string, questions []*points.Question, block int64) (*Voucher, error) {
	parts := VoucherParts(questions, block)
	answers, release, err := e.Parts(ctx, asker, parts)
	if err != nil {
		return nil, err
	}
	defer release()
	return VoucherOf(parts, answers)
}

// VoucherParts returns the parts that ask for a voucher. They may follow other parts in one request.
// Each replica then takes its digests after it has answered those.
func VoucherParts(questions []*points.Question, block int64) []Part {
	parts := make([]Part, len(questions))
	for i, q := range questions {
		q.Block, parts[i].Selectors = block, questions[i:i+1]
	}
	return parts
}

// VoucherOf returns the voucher that the answers to such parts make.
func VoucherOf(parts []Part, answers []PartAnswer) (*Voucher, error) {
	v := &Voucher{questions: make([]vouched, len(parts))}
	for i, part := range parts {
		v.block = part.Selectors[0].Block
		err := v.questions[i].set(part.Selectors[0], &answers[i])
		if err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (v *vouched) set(q *points.Question, answer *PartAnswer) error {
	p, span := answer.selectors[0].plan, q.Range().Whole(q.Block)
	if p == nil {
		return ErrNoVoucher
	}
	for _, selected := range slices.Concat(p.selected, p.targets) {
		// Whether a pause is in doubt can depend on readings long before it.
		if slices.ContainsFunc(selected.Sources, func(s catalog.Source) bool { return len(s.Doubted()) > 0 }) {
			return ErrNoVoucher
		}
		v.slices = append(v.slices, weak.Make(selected.Slice))
	}
	v.corrections, v.horizon = p.corrections, p.snapshot.HorizonOfAll(p.selected, p.targets)
	v.first, v.digests = span.From/q.Block, make([]uint64, span.Length()/q.Block)
	for _, reply := range answer.Replies {
		in := codec.Reader{B: reply}
		for i := range v.digests {
			v.digests[i] += in.Uint64()
		}
		if in.Err() != nil {
			return internalError(in.Err())
		}
	}
	return nil
}

// HasDeclarationsOf tells whether the sources of two vouchers for the same selectors are declared alike.
func (v *Voucher) HasDeclarationsOf(old *Voucher) bool {
	return v.block == old.block && slices.EqualFunc(v.questions, old.questions, func(a, b vouched) bool {
		return a.horizon == b.horizon && slices.Equal(a.slices, b.slices) && slices.Equal(a.corrections, b.corrections)
	})
}

// HasFactsOf tells whether two such vouchers agree about the facts of one question in a span.
func (v *Voucher) HasFactsOf(old *Voucher, question int, span model.Span) bool {
	a, b, blocks := &v.questions[question], &old.questions[question], span.Whole(v.block)
	from, to := blocks.From/v.block, blocks.To/v.block
	return a.covers(from, to) && b.covers(from, to) && slices.Equal(a.digests[from-a.first:to-a.first], b.digests[from-b.first:to-b.first])
}

func (v *vouched) covers(from, to int64) bool {
	return v.first <= from && from <= to && to <= v.first+int64(len(v.digests))
}

// Bytes is about its memory.
func (v *Voucher) Bytes() (n int64) {
	const correctionBytes = 256
	for _, q := range v.questions {
		n += 128 + 8*int64(len(q.slices)+len(q.digests)) + correctionBytes*int64(len(q.corrections))
	}
	return n
}
