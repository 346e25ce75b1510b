package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// What it usually takes to spell an item of a document: a cell, a row, a report or a hole.
const itemBytes, itemCost = 400, 2 * time.Microsecond

// writeLargeJSON spells a document of so many items in the asker's share of the cores and the memory.
func (s *server) writeLargeJSON(w http.ResponseWriter, r *http.Request, document any, items int) error {
	if err := memory.Grow(r.Context(), int64(items)*itemBytes); err != nil {
		return err
	}
	var text *reservedText
	err := s.Queries.Run(r.Context(), sched.Single(asker(r), time.Duration(items)*itemCost, func() (err error) {
		text, err = spellWithin(r.Context(), document, int64(items)*itemBytes)
		return err
	}))
	if err != nil {
		return err
	}
	return text.send(w)
}

// reservedText is a reply in pieces, with its memory on its request's account. Labels may make it any size.
type reservedText struct {
	ctx            context.Context
	pieces         [][]byte // lent by package buffers
	size, reserved int64
}

// spellWithin spells a document, for which some bytes are reserved already.
func spellWithin(ctx context.Context, document any, reserved int64) (*reservedText, error) {
	text := &reservedText{ctx: ctx, reserved: reserved}
	err := json.MarshalWrite(text, document, replyOptions)
	if err == nil {
		_, err = text.Write([]byte{'\n'})
	}
	if refusal, refused := errors.AsType[*wire.Error](err); refused {
		return nil, refusal
	}
	return text, err
}

func (t *reservedText) Write(b []byte) (int, error) {
	const pieceBytes = 64 << 10
	if t.size += int64(len(b)); t.size > t.reserved {
		more := t.size - t.reserved + pieceBytes
		if err := memory.TryGrow(t.ctx, more); err != nil {
			return 0, err
		}
		t.reserved += more
	}
	if last := len(t.pieces) - 1; last >= 0 && len(t.pieces[last])+len(b) <= cap(t.pieces[last]) {
		t.pieces[last] = append(t.pieces[last], b...)
	} else {
		t.pieces = append(t.pieces, append(buffers.Get(max(len(b), int(min(t.size, pieceBytes)))), b...))
	}
	return len(b), t.ctx.Err()
}

// send may be called once.
func (t *reservedText) send(w http.ResponseWriter) error {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.FormatInt(t.size, 10))
	w.Header().Set("Cache-Control", "no-store")
	for _, piece := range t.pieces {
		_, err := w.Write(piece)
		if err != nil {
			return err
		}
		buffers.Put(piece)
	}
	return nil
}
