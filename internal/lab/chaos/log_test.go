package chaos

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"
)

// logbook holds the nodes' logs and the faults, in one order.
type logbook struct {
	mu   sync.Mutex
	text bytes.Buffer
	// written tells whoever waits on it of the next line.
	written chan struct{}
	// echo, if set, takes each line in place of text.
	echo io.Writer
}

func (b *logbook) Write(line []byte) (int, error) {
	select {
	case b.written <- struct{}{}:
	default:
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.echo != nil {
		return b.echo.Write(line)
	}
	return b.text.Write(line)
}

func (b *logbook) note(format string, args ...any) {
	now := time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
	fmt.Fprintf(b, "time=%s ==== %s\n", now, fmt.Sprintf(format, args...))
}
