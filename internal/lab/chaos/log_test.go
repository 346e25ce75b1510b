package chaos

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// logbook holds the nodes' logs and the faults, in one order.
type logbook struct {
	mu   sync.Mutex
	text bytes.Buffer
	// counts says how often each message has been logged.
	counts map[string]int
	// listener, if set, hears of each line, with how often its message has come before.
	listener func(node, message string, before int)
}

func (b *logbook) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logbook) note(format string, args ...any) {
	fmt.Fprintf(b, "time=%s ==== %s\n", time.Now().UTC().Format("2006-01-02T15:04:05.000Z"), fmt.Sprintf(format, args...))
}

func (b *logbook) listen(listener func(node, message string, before int)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.listener = listener
}

func (b *logbook) handler(node string, muted *atomic.Bool) slog.Handler {
	text := slog.NewTextHandler(b, nil).WithAttrs([]slog.Attr{slog.String("node", node)})
	return &logHandler{Handler: text, book: b, node: node, muted: muted}
}

type logHandler struct {
	slog.Handler
	book  *logbook
	node  string
	muted *atomic.Bool
}

func (h *logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	with := *h
	with.Handler = h.Handler.WithAttrs(attrs)
	return &with
}

func (h *logHandler) Handle(ctx context.Context, r slog.Record) error {
	if h.muted.Load() {
		return nil
	}
	err := h.Handler.Handle(ctx, r)
	h.book.mu.Lock()
	defer h.book.mu.Unlock()
	if h.book.listener != nil {
		h.book.listener(h.node, r.Message, h.book.counts[r.Message])
	}
	h.book.counts[r.Message]++
	return err
}
