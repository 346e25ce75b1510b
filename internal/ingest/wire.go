package ingest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
)

// A forwarded write is its operation, its lane, and then the shard and facts of each shard write.
func encodeForward(op operation, lane peer.Lane, writes []replica.ShardFacts) []byte {
	b := []byte{byte(op), byte(lane)}
	for _, p := range writes {
		b = codec.AppendFacts(binary.AppendUvarint(b, uint64(p.Shard)), p.Facts)
	}
	return b
}

func decodeForward(b []byte) (op operation, lane peer.Lane, writes []replica.ShardFacts, err error) {
	r := codec.Reader{B: b}
	op, lane = operation(r.Int(int(opCheck))), peer.Lane(r.Int(int(peer.Bulk)))
	for len(r.B) > 0 && r.Err() == nil {
		p := replica.ShardFacts{Shard: r.Int(math.MaxInt32), Facts: r.Facts()}
		for i := range p.Facts {
			if err := p.Facts[i].Validate(); err != nil {
				return op, lane, nil, fmt.Errorf("a forwarded fact is invalid: %w", err)
			}
			if op == opCheck && p.Facts[i].Kind != model.End {
				r.Fail()
			}
		}
		writes = append(writes, p)
	}
	return op, lane, writes, r.Err()
}

// The reply has one of these for each shard write. A failure is followed by its
// encoding; verdicts by the number of conflicts, and each one's index and reason. The revision ends
// the reply. A program with only the first set of features neither writes nor reads that.
const (
	replyVerdicts = iota
	replyFailed
)

func encodeOutcomes(outcomes []outcome) []byte {
	var b []byte
	var revision uint64
	for _, o := range outcomes {
		revision = max(revision, o.revision)
		if o.err != nil {
			b = codec.AppendSized(append(b, replyFailed), peer.EncodeFailure(o.err))
			continue
		}
		var conflicts []byte
		count := uint64(0)
		for i, verdict := range o.verdicts {
			if c, ok := errors.AsType[*model.Conflict](verdict); ok {
				conflicts = codec.AppendSized(binary.AppendUvarint(conflicts, uint64(i)), []byte(c.Reason))
				count++
			}
		}
		b = append(binary.AppendUvarint(append(b, replyVerdicts), count), conflicts...)
	}
	if revision > 0 {
		b = binary.AppendUvarint(b, revision)
	}
	return b
}

func decodeOutcomes(b []byte, writes []replica.ShardFacts) ([]outcome, error) {
	r := codec.Reader{B: b}
	outcomes := make([]outcome, len(writes))
	for i, p := range writes {
		switch o := &outcomes[i]; r.Int(replyFailed) {
		case replyFailed:
			o.err = peer.DecodeFailure(r.Sized())
		case replyVerdicts:
			for range r.Int(len(p.Facts)) {
				if o.verdicts == nil {
					o.verdicts = make([]error, len(p.Facts))
				}
				at := r.Int(len(p.Facts) - 1)
				o.verdicts[at] = &model.Conflict{Reason: string(r.Sized())}
			}
		}
	}
	if len(r.B) > 0 {
		revision := r.Uvarint()
		for i := range outcomes {
			outcomes[i].revision = revision
		}
	}
	return outcomes, r.Err()
}
