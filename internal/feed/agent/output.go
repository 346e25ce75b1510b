package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// outputOf runs a command, and returns the beginning of what it printed. It does not wait for the end of the output,
// which a daemon that the command started may hold open for ever, as ssh's connection sharing does. Nor does it give
// the output a time limit of its own, which a busy machine would miss: all that it wrote is in the pipe by then.
func outputOf(ctx context.Context, cmd *exec.Cmd, most int) (head, error) {
	out, err := newCapture(most)
	if err != nil {
		return head{}, err
	}
	defer out.reader.Close()
	complaint, err := newCapture(headSize)
	if err != nil {
		return head{}, errors.Join(err, out.finish())
	}
	defer complaint.reader.Close()
	cmd.Stdout, cmd.Stderr = out.writer, complaint.writer
	if err := errors.Join(cmd.Run(), out.finish(), complaint.finish()); err != nil {
		return head{}, fmt.Errorf("%w: %s", err, complaint.text())
	}
	if out.text() == "" { // a process that outlives the shell may yet print it, as in "squeue > >(wc -l)"
		defer context.AfterFunc(ctx, out.interrupt)()
		_, err = io.Copy(&out.head, out.reader)
	}
	return out.head, err
}

// capture reads a pipe while a command writes to it.
type capture struct {
	head
	reader, writer *os.File
	stopped        chan struct{}
}

func newCapture(most int) (*capture, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	c := &capture{head: head{most: most}, reader: reader, writer: writer, stopped: make(chan struct{})}
	go func() {
		defer close(c.stopped)
		_, _ = io.Copy(&c.head, reader) // finish interrupts it, and reads the rest
	}()
	return c, nil
}

func (c *capture) interrupt() {
	_ = c.reader.SetReadDeadline(time.Now()) // it fails only once the pipe is closed
}

// finish takes what has been written so far, without waiting for more.
func (c *capture) finish() error {
	closing := c.writer.Close()
	c.interrupt()
	<-c.stopped
	raw, err := c.reader.SyscallConn()
	if err != nil {
		return err
	}
	var unread int
	var counting error
	err = raw.Control(func(fd uintptr) { unread, counting = unix.IoctlGetInt(int(fd), unix.TIOCINQ) })
	if err = errors.Join(closing, err, counting, c.reader.SetReadDeadline(time.Time{})); err == nil {
		_, err = io.CopyN(&c.head, c.reader, int64(unread))
	}
	return err
}

// head keeps the beginning of a command's output.
type head struct {
	bytes []byte
	most  int
}

const headSize = 512

func (h *head) Write(b []byte) (int, error) {
	h.bytes = append(h.bytes, b[:min(len(b), h.most-len(h.bytes))]...)
	return len(b), nil
}

func (h head) text() string { return strings.TrimSpace(string(h.bytes)) }
